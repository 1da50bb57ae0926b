-- Adults of 70 or over with a telehealth visit in 2025, by ten-year age band.
-- weight: 4
SELECT FLOOR((2025 - p.birth_year) / 10.0) * 10 AS age_band, COUNT(DISTINCT p.patient_id) AS n
FROM patients p JOIN encounters e ON e.patient_id = p.patient_id
WHERE e.enc_type = 'TH' AND e.admit_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31'
  AND p.birth_year BETWEEN 1920 AND 1955
GROUP BY 1
ORDER BY 1;
