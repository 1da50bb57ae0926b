-- How many of each hospital's 2025 patients were new to it?
-- weight: 3
SELECT hospital_id, COUNT(*) FILTER (WHERE first_dt >= '2025-01-01') AS new_patients, COUNT(*) FILTER (WHERE first_dt < '2025-01-01') AS returning_patients
FROM (SELECT hospital_id, patient_id, MIN(admit_date) AS first_dt, MAX(admit_date) AS last_dt FROM encounters WHERE admit_date < '2026-01-01' GROUP BY hospital_id, patient_id) t
WHERE last_dt >= '2025-01-01' GROUP BY hospital_id ORDER BY hospital_id;
