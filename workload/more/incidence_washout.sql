WITH first_dx AS (SELECT patient_id, MIN(admit_date) AS index_date FROM encounters WHERE dx_code LIKE 'E%' AND admit_date >= '2018-01-01' GROUP BY patient_id)
SELECT EXTRACT(YEAR FROM index_date)::int AS yr, COUNT(*) AS n FROM first_dx f
WHERE NOT EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = f.patient_id AND e.dx_code LIKE 'E%' AND e.admit_date BETWEEN f.index_date - INTERVAL '365 days' AND f.index_date - INTERVAL '1 day')
GROUP BY yr ORDER BY yr;
