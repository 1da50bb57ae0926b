-- What are the ten most common ED diagnosis groups in children since 2022?
-- weight: 5
select e.dx_group, count(distinct e.encounter_id) as visits, count(distinct e.patient_id) as children
from encounters e
join patients p on p.patient_id = e.patient_id and p.hospital_id = e.hospital_id
where e.enc_type = 'ED' and e.admit_date >= '2022-01-01'
  and extract(year from e.admit_date) - p.birth_year between 0 and 17
group by e.dx_group
order by visits desc, e.dx_group
limit 10;
