-- Which ten drugs were most used since 2020 by patients ever admitted with diagnosis 309?
select m.drug_id, count(distinct m.patient_id) as patients
from medications m
where m.start_date >= '2020-01-01'
  and m.patient_id in (select patient_id from encounters where dx_group = 309 and enc_type = 'IP')
group by m.drug_id
order by 2 desc, 1
limit 10;
