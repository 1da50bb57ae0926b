-- How many records and people does each drug from 855 to 870 have?
-- weight: 11
SELECT drug_id AS concept_id, COUNT(*) AS concept_count, COUNT(DISTINCT patient_id) AS concept_subjects, COUNT(DISTINCT hospital_id) AS databases FROM medications WHERE drug_id >= 855 AND drug_id <= 870 GROUP BY drug_id ORDER BY drug_id;
