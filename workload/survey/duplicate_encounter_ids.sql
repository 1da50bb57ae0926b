-- How many encounter numbers were sent more than once, by hospital?
-- weight: 3
select hospital_id, count(*) as dup_keys, sum(n - 1) as extra_rows
from (select hospital_id, encounter_id, count(*) as n from encounters group by hospital_id, encounter_id having count(*) > 1) d group by hospital_id order by hospital_id;
