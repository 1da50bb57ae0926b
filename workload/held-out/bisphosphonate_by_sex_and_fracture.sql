-- How many men and women take a bisphosphonate, with and without a fracture on record?
-- weight: 10
SELECT p.sex, p.patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 505) AS fracture, COUNT(DISTINCT p.patient_id) AS n FROM patients p JOIN medications m ON m.patient_id = p.patient_id AND m.drug_id = 1969 GROUP BY 1, 2 ORDER BY 1, 2;
