-- weight: 7
-- How many patients filled drug 861 within 14 days after a visit for diagnosis 98?
SELECT COUNT(DISTINCT e.patient_id) AS n_patients
FROM encounters e JOIN medications m ON m.patient_id = e.patient_id AND m.start_date BETWEEN e.admit_date AND e.admit_date + 14
WHERE e.dx_group = 98 AND m.drug_id = 861;
