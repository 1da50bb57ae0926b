-- weight: 9
-- How many patients with diagnosis 309 ever filled drug 3335 or 477?
select count(distinct patient_id) as n from encounters
where dx_group = 309
  and patient_id in (select patient_id from medications where drug_id in (3335, 477));
