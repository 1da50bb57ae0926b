-- How many people under 40 have two hypertension codes and a pressure drug?
-- weight: 12
WITH young AS (SELECT DISTINCT patient_id FROM patients WHERE birth_year > 1985),
htn AS (SELECT patient_id, COUNT(*) AS n_codes FROM encounters WHERE dx_group = 98 GROUP BY patient_id),
rx AS (SELECT patient_id, MIN(start_date) AS first_rx FROM medications WHERE drug_id IN (861, 2098) GROUP BY patient_id)
SELECT COUNT(*) FROM young JOIN htn USING (patient_id) JOIN rx USING (patient_id) WHERE n_codes >= 2;
