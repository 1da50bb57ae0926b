-- How many admissions did people with diabetes have in 2023, and how many people is that?
-- weight: 14
select count(*) as n_enc, count(distinct patient_id) as n_pat from encounters
where enc_type = 'IP' and extract(year from admit_date) = 2023 and patient_id in (select distinct patient_id from encounters where substring(dx_code from 1 for 3) = 'O66');
