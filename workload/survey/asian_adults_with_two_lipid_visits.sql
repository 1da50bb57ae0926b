-- How many Asian adults have at least two outpatient lipid visits?
-- weight: 11
select count(*) as n from (select d.patient_id, count(distinct e.admit_date) as cnt from patients d inner join encounters e on d.patient_id = e.patient_id
  where d.race = 'asian' and d.birth_year < 2008 and e.dx_group = 520 and e.enc_type = 'AV' group by d.patient_id) x where cnt > 1;
