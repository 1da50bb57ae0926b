-- How many people are at each highest stage of kidney disease, read from the code's fourth
-- character?
-- weight: 12
select stage, count(*) as n from (select patient_id, max(substr(dx_code, 4, 1)) as stage from encounters
  where dx_code like 'T38%' and substr(dx_code, 4, 1) between '1' and '6' group by patient_id) t group by stage order by stage;
