-- How many pneumonia admissions and people did each hospital have in the last two years?
-- weight: 17
select hospital_id as site, count(distinct encounter_id) as n_enc, count(distinct patient_id) as n_pat from encounters
where enc_type = 'IP' and dx_code like 'E22%' and extract(year from admit_date) in (2024, 2025) group by site order by site;
