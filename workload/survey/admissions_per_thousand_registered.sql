-- How many admissions per thousand registered people were there in 2024, by sex?
-- weight: 4
select d.sex, d.n as people, a.n as stays, round(1000.0 * a.n / d.n, 1) as per_1000 from (select sex, count(distinct patient_id) as n from patients group by sex) d
inner join (select p.sex, count(distinct e.encounter_id) as n from encounters e, patients p where e.patient_id = p.patient_id and e.enc_type = 'IP' and extract(year from e.admit_date) = 2024 group by p.sex) a on d.sex = a.sex order by d.sex;
