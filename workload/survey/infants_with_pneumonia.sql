-- How many children under two had pneumonia, in each year?
-- weight: 10
select extract(year from e.admit_date) as admit_year, count(distinct e.patient_id) as n
from encounters as e left join patients as p on e.patient_id = p.patient_id and e.hospital_id = p.hospital_id
where e.dx_group = 88 and extract(year from e.admit_date) - p.birth_year between 0 and 1
group by extract(year from e.admit_date) order by 1;
