-- What is the racial make-up of the patients hospitalised in 2023-2025?
SELECT COALESCE(race, 'unknown') AS race, COUNT(DISTINCT patient_id) AS n
FROM patients p
WHERE EXISTS (SELECT 1 FROM encounters e
              WHERE e.patient_id = p.patient_id AND e.enc_type = 'IP'
                AND e.admit_date BETWEEN '2023-01-01' AND '2025-12-31')
GROUP BY 1
ORDER BY 1;
