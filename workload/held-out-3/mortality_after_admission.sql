-- weight: 2
-- For five conditions, how many admissions since 2020 were followed by death within 30 days?
SELECT e.dx_group, COUNT(*) AS stays, SUM(CASE WHEN d.died BETWEEN e.admit_date AND e.admit_date + 30 THEN 1 ELSE 0 END) AS deaths
FROM encounters e
LEFT JOIN (SELECT patient_id, MIN(death_date) AS died
FROM patients
GROUP BY patient_id) d ON d.patient_id = e.patient_id
WHERE e.enc_type = 'IP' AND e.dx_group IN (98, 309, 520, 201, 412) AND e.admit_date >= DATE '2020-01-01'
GROUP BY 1 ORDER BY 1;
