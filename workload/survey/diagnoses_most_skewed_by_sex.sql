-- Which common diagnoses have the highest share of women?
-- weight: 3
select e.dx_group, count(distinct e.patient_id) as n, round(count(distinct case when p.sex = 'F' then e.patient_id end) * 1.0 / count(distinct e.patient_id), 4) as female
from encounters e, patients p where e.patient_id = p.patient_id and e.hospital_id = p.hospital_id group by e.dx_group having count(distinct e.patient_id) >= 200 order by female desc, e.dx_group limit 10;
