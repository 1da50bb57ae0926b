-- Who used telehealth in 2025, by race?
-- weight: 5
SELECT COALESCE(race, 'not recorded') AS race, COUNT(DISTINCT patient_id) AS patients
FROM patients p
WHERE EXISTS (SELECT 1 FROM encounters e
              WHERE e.patient_id = p.patient_id AND e.enc_type = 'TH' AND e.admit_date BETWEEN '2025-01-01' AND '2025-12-31')
GROUP BY 1
ORDER BY 2 DESC, 1;
