-- How many emergency visits for respiratory groups were there each week of last winter, by age group?
-- weight: 2
SELECT DATE_TRUNC('week', e.admit_date) AS week,
       CASE WHEN 2026 - p.birth_year < 18 THEN '0-17' WHEN 2026 - p.birth_year < 65 THEN '18-64' ELSE '65+' END AS age_group, COUNT(*) AS visits
FROM encounters e JOIN patients p ON e.patient_id = p.patient_id AND e.hospital_id = p.hospital_id
WHERE e.enc_type = 'ED' AND e.dx_group IN (6, 7, 8, 33) AND e.admit_date BETWEEN DATE '2025-10-01' AND DATE '2026-04-30'
GROUP BY 1, 2 ORDER BY 1, 2;
