-- weight: 6
-- How many patients filled drug 1714 within 14 days of a visit for diagnosis 520?
SELECT COUNT(DISTINCT e.patient_id) AS n
FROM encounters e JOIN medications m ON m.patient_id = e.patient_id
 AND m.start_date BETWEEN e.admit_date AND e.admit_date + 14
WHERE e.dx_group = 520 AND m.drug_id = 1714;
