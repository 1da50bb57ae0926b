-- How many people have fibrillation and heart failure codes within 90 days of each other?
-- weight: 10
select count(distinct af.patient_id) as n
from (select * from encounters where dx_group = 515) as af, (select * from encounters where dx_group = 304) as hf
where af.patient_id = hf.patient_id and abs(af.admit_date - hf.admit_date) <= 90;
