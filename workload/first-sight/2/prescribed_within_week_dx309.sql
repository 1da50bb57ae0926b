-- By setting, how many group 309 visits since 2020 were followed by drug 3335 or 477 within a week?
-- weight: 5
SELECT e.enc_type, COUNT(*) AS visits_with_prescription
FROM encounters e
WHERE e.dx_group = 309 AND e.admit_date >= DATE '2020-01-01'
  AND EXISTS (SELECT * FROM medications m
              WHERE m.patient_id = e.patient_id AND m.drug_id IN (3335, 477)
                AND m.start_date BETWEEN e.admit_date AND e.admit_date + INTERVAL '7 days')
GROUP BY e.enc_type
ORDER BY e.enc_type;
