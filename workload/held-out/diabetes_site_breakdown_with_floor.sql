-- How many people with diabetes on metformin does each hospital report from its own data, with a
-- floor of ten?
-- weight: 14
SELECT hospital_id, GREATEST(COUNT(*), 10) AS set_size FROM (SELECT hospital_id, patient_id FROM encounters WHERE dx_code LIKE 'O66%'
  INTERSECT SELECT hospital_id, patient_id FROM medications WHERE drug_id = 3335 INTERSECT SELECT hospital_id, patient_id FROM patients WHERE birth_year <= 2007) t GROUP BY hospital_id ORDER BY hospital_id;
