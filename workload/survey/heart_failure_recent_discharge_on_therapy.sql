-- How many people discharged after heart failure since 2023 had a beta blocker or diuretic in the
-- prior half year?
-- weight: 11
SELECT COUNT(DISTINCT h.patient_id)
FROM (SELECT patient_id, admit_date, admit_date + COALESCE(length_of_stay, 0) AS discharge_date FROM encounters WHERE dx_group = 304 AND enc_type IN ('IP', 'OS')) h
WHERE h.discharge_date >= '2023-01-01'
  AND h.patient_id IN (SELECT m.patient_id FROM medications m WHERE m.drug_id IN (562, 3420) AND m.start_date BETWEEN h.admit_date - 183 AND h.admit_date);
