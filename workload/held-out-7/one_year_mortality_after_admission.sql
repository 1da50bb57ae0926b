-- One-year mortality after a first admission for groups 1 to 3, by age group.
-- weight: 2
WITH idx AS (
  SELECT patient_id, MIN(admit_date) AS index_date
  FROM encounters
  WHERE enc_type = 'IP' AND dx_group IN (1, 2, 3) AND admit_date < DATE '2026-01-01'
  GROUP BY patient_id
), person AS (
  SELECT patient_id, MAX(birth_year) AS birth_year, MIN(death_date) AS death_date FROM patients GROUP BY patient_id
)
SELECT CASE WHEN EXTRACT(YEAR FROM index_date) - birth_year < 45 THEN '0-44'
            WHEN EXTRACT(YEAR FROM index_date) - birth_year < 65 THEN '45-64'
            ELSE '65+' END AS age_group,
       COUNT(*) AS n,
       COUNT(*) FILTER (WHERE death_date <= index_date + 365) AS deaths_1y
FROM idx JOIN person USING (patient_id)
WHERE death_date IS NULL OR death_date >= index_date
GROUP BY 1
ORDER BY 1;
