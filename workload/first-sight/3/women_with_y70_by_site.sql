-- How many living women aged 50 to 74 with a Y70 code since 2024 does each site have?
-- weight: 5
select p.hospital_id, count(distinct p.patient_id) as women
from patients p
inner join encounters e on e.patient_id = p.patient_id and e.hospital_id = p.hospital_id
where p.sex = 'F' and p.birth_year between 1951 and 1975 and p.death_date is null
  and substring(e.dx_code, 1, 3) = 'Y70' and e.admit_date >= date '2024-01-01'
group by p.hospital_id
order by women desc, p.hospital_id;
