-- How many patients filled drug 3335 or 477 within seven days of discharge from a group 309 stay?
-- weight: 4
SELECT COUNT(DISTINCT e.patient_id) AS n
FROM encounters e
JOIN medications m USING (patient_id)
WHERE e.enc_type = 'IP' AND e.dx_group = 309 AND m.drug_id IN (3335, 477)
  AND m.start_date - (e.admit_date + e.length_of_stay) BETWEEN 0 AND 7;
