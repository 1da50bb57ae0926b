-- How many children aged 5 to 11 had two emergency asthma visits, by race?
-- weight: 13
with kids as (select distinct patient_id, race, birth_year from patients where birth_year >= 2000),
v as (select k.patient_id, k.race, count(*) as n from kids k join encounters e on k.patient_id = e.patient_id
      where e.dx_group = 201 and e.enc_type = 'ED' and date_part('year', e.admit_date) - k.birth_year between 5 and 11 group by k.patient_id, k.race)
select race, count(*) as children from v where n >= 2 group by race order by race;
