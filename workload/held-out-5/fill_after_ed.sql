-- weight: 5
-- How many patients filled drug 2567 within a week of an emergency visit for a T58 code?
SELECT COUNT(DISTINCT e.patient_id) AS patients
FROM encounters e, medications m
WHERE e.patient_id = m.patient_id AND e.enc_type = 'ED' AND e.dx_code LIKE 'T58%'
  AND m.drug_id = 2567 AND m.start_date BETWEEN e.admit_date AND e.admit_date + 7;
