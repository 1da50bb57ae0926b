WITH f AS (SELECT patient_id, drug_id, MIN(start_date) d FROM medications WHERE drug_id IN (7, 14) GROUP BY 1, 2),
n AS (SELECT * FROM f WHERE NOT EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = f.patient_id AND m.drug_id IN (7, 14) AND m.start_date < f.d))
SELECT drug_id, COUNT(*) users, SUM(CASE WHEN EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = n.patient_id AND e.dx_group = 6 AND e.admit_date > n.d AND e.admit_date <= n.d + 180) THEN 1 ELSE 0 END) events FROM n GROUP BY 1 ORDER BY 1
