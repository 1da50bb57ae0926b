-- How many opioid users of 2023 had less, the same or more supply in 2024?
-- weight: 3
select case when y2 = 0 then 'stopped' when y2 < y1 then 'less' when y2 = y1 then 'same' else 'more' end as change, count(*) as n from (
  select patient_id, sum(case when extract(year from start_date) = 2023 then days_supply else 0 end) as y1, sum(case when extract(year from start_date) = 2024 then days_supply else 0 end) as y2
  from medications where drug_id = 946 and days_supply is not null group by patient_id) t where y1 > 0 group by 1 order by 1;
