-- How many metformin users have no diabetes diagnosis?
-- weight: 12
select count(distinct a.patient_id) as n
from medications as a
left join (select distinct patient_id from encounters where dx_group = 309) as b on a.patient_id = b.patient_id
where a.drug_id = 3335 and b.patient_id is null;
