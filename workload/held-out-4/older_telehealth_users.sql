-- weight: 4
-- How many people born by 1959 used telehealth in 2024 or 2025, by sex?
select p.sex, count(distinct p.patient_id) as n
from patients p inner join encounters e using (patient_id)
where p.birth_year <= 1959 and e.enc_type = 'TH' and extract(year from e.admit_date) in (2024, 2025)
group by p.sex order by p.sex;
