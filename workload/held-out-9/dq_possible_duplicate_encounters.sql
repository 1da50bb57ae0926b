-- How many possible duplicate encounters, with the same patient, day, setting and diagnosis group, does each hospital have?
-- weight: 1
select hospital_id, count(*) as duplicate_sets, sum(n - 1) as extra_rows
from (select hospital_id, patient_id, admit_date, enc_type, dx_group, count(*) as n
      from encounters group by 1, 2, 3, 4, 5 having count(*) > 1) d
group by hospital_id order by hospital_id;
