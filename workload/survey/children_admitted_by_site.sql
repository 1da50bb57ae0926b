-- How many children did each hospital admit since 2022, and how many were under five?
-- weight: 12
select e.hospital_id, count(distinct e.patient_id) as children, count(distinct case when extract(year from admit_date) - birth_year < 5 then e.patient_id end) as under_five
from encounters e inner join patients p on e.patient_id = p.patient_id and e.hospital_id = p.hospital_id where enc_type = 'IP' and admit_date >= '2022-01-01' and extract(year from admit_date) - birth_year between 0 and 17 group by e.hospital_id order by 1;
