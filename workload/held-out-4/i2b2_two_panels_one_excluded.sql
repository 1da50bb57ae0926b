-- weight: 6
-- How many patients have diagnoses 309 and 520 but never took drug 477?
WITH panel1 AS (SELECT patient_id FROM encounters WHERE dx_group = 309 GROUP BY patient_id),
panel2 AS (SELECT f.patient_id FROM encounters f WHERE f.dx_group = 520
           AND EXISTS (SELECT 1 FROM panel1 t WHERE t.patient_id = f.patient_id) GROUP BY f.patient_id),
panel3 AS (SELECT patient_id FROM medications WHERE drug_id = 477 GROUP BY patient_id)
SELECT COUNT(DISTINCT patient_id) AS patient_num_count FROM panel2 WHERE patient_id NOT IN (SELECT patient_id FROM panel3);
