-- How many women and men with hypertension does each hospital have?
-- weight: 14
select hospital_id, sum(case when sex = 'F' then 1 else 0 end) as female, sum(case when sex = 'M' then 1 else 0 end) as male, count(*) as total
from (select distinct a.patient_id, a.hospital_id, b.sex from encounters a left join patients b on a.patient_id = b.patient_id and a.hospital_id = b.hospital_id where a.dx_group = 98) t
group by hospital_id order by hospital_id;
