-- weight: 2
-- Telehealth as a share of outpatient visits, by year and race.
SELECT EXTRACT(YEAR FROM e.admit_date) AS yr, COALESCE(p.race, 'unknown') AS race_group, COUNT(*) AS visits,
       ROUND(CAST(AVG(CASE WHEN e.enc_type = 'TH' THEN 100.0 ELSE 0 END) AS NUMERIC(24, 10)), 1) AS pct_telehealth
FROM encounters e
LEFT JOIN (SELECT patient_id, MAX(race) AS race FROM patients GROUP BY patient_id) p ON p.patient_id = e.patient_id
WHERE e.enc_type IN ('AV', 'TH') AND e.admit_date BETWEEN DATE '2019-01-01' AND DATE '2025-12-31'
GROUP BY 1, 2
ORDER BY 1, 2;
