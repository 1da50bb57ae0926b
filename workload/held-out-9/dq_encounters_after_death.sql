-- How many encounters at each hospital are dated more than a week after the patient's recorded death?
-- weight: 1
select e.hospital_id, count(*) as encounters, count(distinct e.patient_id) as patients
from encounters e join patients p on p.patient_id = e.patient_id and p.hospital_id = e.hospital_id
where e.admit_date > p.death_date + 7
group by e.hospital_id order by e.hospital_id;
