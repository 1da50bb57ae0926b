-- Which 15 drugs were most widely prescribed since 2024 to patients with depression (group 9)?
-- weight: 2
select m.drug_id, count(distinct m.patient_id) as patients, count(*) as fills
from medications m
where m.start_date >= date '2024-01-01'
  and m.patient_id in (select patient_id from encounters where dx_group = 9)
group by m.drug_id
order by patients desc, m.drug_id
limit 15;
