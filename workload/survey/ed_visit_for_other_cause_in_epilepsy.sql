-- How many people on an antiseizure drug came to an emergency department for something other than
-- epilepsy?
-- weight: 10
SELECT COUNT(DISTINCT e.patient_id) FROM medications m RIGHT JOIN encounters e ON m.patient_id = e.patient_id
WHERE m.drug_id IN (3590, 732) AND e.enc_type = 'ED' AND NOT e.dx_code LIKE 'N90%';
