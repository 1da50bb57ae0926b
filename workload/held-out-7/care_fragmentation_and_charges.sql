-- Visits and charges in 2024-2025 by the number of hospitals a patient used.
-- weight: 1
SELECT n_hospitals, COUNT(*) AS patients, ROUND(AVG(visits), 1) AS mean_visits, ROUND(AVG(charges), 0) AS mean_charges
FROM (
  SELECT patient_id, COUNT(DISTINCT hospital_id) AS n_hospitals, COUNT(*) AS visits, COALESCE(SUM(charge), 0) AS charges
  FROM encounters
  WHERE admit_date BETWEEN DATE '2024-01-01' AND DATE '2025-12-31'
  GROUP BY patient_id
) t
GROUP BY n_hospitals
ORDER BY n_hospitals;
