-- The ten drugs most widely used since 2023 by patients with group 520.
-- weight: 3
select m.drug_id, count(distinct m.patient_id) as users, round(avg(m.days_supply), 1) as mean_supply
from medications m
join (select distinct patient_id from encounters where dx_group = 520) c on c.patient_id = m.patient_id
where m.start_date >= date '2023-01-01'
group by m.drug_id
order by users desc, m.drug_id
limit 10;
