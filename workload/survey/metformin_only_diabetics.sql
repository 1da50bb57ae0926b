-- How many people have had metformin and no other diabetes drug?
-- weight: 12
SELECT COUNT(*) FROM (SELECT patient_id FROM medications WHERE drug_id IN (3335, 477, 478, 479)
                      GROUP BY patient_id HAVING MIN(drug_id) = 3335 AND MAX(drug_id) = 3335) mono;
