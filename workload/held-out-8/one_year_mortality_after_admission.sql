-- What is one-year mortality after a first admission for groups 1 to 3, by age?
-- weight: 2
WITH idx AS (SELECT patient_id, MIN(admit_date) AS index_date FROM encounters
  WHERE enc_type = 'IP' AND dx_group IN (1, 2, 3) AND admit_date < DATE '2026-01-01' GROUP BY patient_id),
demo AS (SELECT patient_id, MAX(birth_year) AS birth_year, MIN(death_date) AS death_date FROM patients GROUP BY patient_id)
SELECT CASE WHEN EXTRACT(YEAR FROM index_date) - birth_year >= 65 THEN '65+' ELSE 'under 65' END AS age_group, COUNT(*) AS n,
       SUM(CASE WHEN death_date <= index_date + 365 THEN 1 ELSE 0 END) AS deaths
FROM idx JOIN demo USING (patient_id) WHERE death_date IS NULL OR death_date >= index_date GROUP BY 1 ORDER BY 1;
