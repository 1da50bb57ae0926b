-- How many providers prescribe at under 5%, 5 to 10% and more of their respiratory visits?
-- weight: 3
with v as (select e.provider_id, e.encounter_id, max(case when m.drug_id is not null then 1 else 0 end) as rx
  from encounters e left join medications m on e.patient_id = m.patient_id and m.start_date between e.admit_date and e.admit_date + 3 and m.drug_id in (1031, 2268)
  where e.dx_group in (88, 201, 196) and e.provider_id is not null group by e.provider_id, e.encounter_id),
p as (select provider_id, avg(rx) as rate from v group by provider_id having count(*) >= 20)
select case when rate < 0.05 then 'low' when rate <= 0.10 then 'middle' else 'high' end as band, count(*) as providers from p group by 1 order by 1;
