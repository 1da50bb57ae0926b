-- What are the ages of patients with at least two occurrences of diagnosis group 5 (i2b2 breakdown)?
-- weight: 2
WITH dx AS (
  SELECT f.patient_id FROM encounters f
  WHERE f.dx_group IN (5) AND f.admit_date BETWEEN DATE '2020-01-01' AND DATE '2026-12-31'
  GROUP BY f.patient_id HAVING COUNT(*) >= 2)
SELECT CASE WHEN 2026 - birth_year < 18 THEN '0-17' WHEN 2026 - birth_year < 35 THEN '18-34'
            WHEN 2026 - birth_year < 55 THEN '35-54' WHEN 2026 - birth_year < 75 THEN '55-74' ELSE '75+' END AS age_group,
       COUNT(DISTINCT p.patient_id) AS patient_count
FROM patients p, dx WHERE p.patient_id = dx.patient_id GROUP BY 1 ORDER BY 1;
