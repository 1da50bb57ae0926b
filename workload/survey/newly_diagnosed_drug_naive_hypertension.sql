-- How many people first diagnosed with hypertension since 2023 had no pressure drug before that?
-- weight: 13
WITH new_htn AS (SELECT patient_id, MIN(admit_date) AS dx_date FROM encounters WHERE dx_group = 98 GROUP BY patient_id HAVING MIN(admit_date) >= '2023-01-01')
SELECT COUNT(*) FROM new_htn n WHERE n.patient_id NOT IN (
  SELECT m.patient_id FROM medications m JOIN new_htn h ON h.patient_id = m.patient_id WHERE m.drug_id IN (861, 2098, 2652) AND m.start_date < h.dx_date);
