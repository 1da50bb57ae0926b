-- What are 30-day and one-year mortality after a first admission, for five common diagnoses?
WITH idx AS (
  SELECT patient_id, dx_group, MIN(admit_date) AS admitted
  FROM encounters
  WHERE enc_type = 'IP' AND dx_group IN (98, 309, 520, 201, 412)
  GROUP BY patient_id, dx_group
), deaths AS (
  SELECT patient_id, MIN(death_date) AS died FROM patients WHERE death_date IS NOT NULL GROUP BY patient_id
)
SELECT i.dx_group, COUNT(*) AS n,
       COUNT(*) FILTER (WHERE d.died - i.admitted BETWEEN 0 AND 30) AS died_30d,
       COUNT(*) FILTER (WHERE d.died - i.admitted BETWEEN 0 AND 365) AS died_1y
FROM idx i LEFT JOIN deaths d ON d.patient_id = i.patient_id
WHERE i.admitted < DATE '2025-01-01'
GROUP BY i.dx_group
ORDER BY i.dx_group;
