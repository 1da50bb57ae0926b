-- What are the baseline characteristics of patients starting drug 3335 versus drug 1714?
-- weight: 1
WITH starts AS (
    SELECT patient_id, drug_id, start_date AS t0,
           ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY start_date, drug_id) AS rn
    FROM medications WHERE drug_id IN (3335, 1714)
), cohort AS (
    SELECT patient_id, drug_id, t0 FROM starts WHERE rn = 1 AND t0 BETWEEN DATE '2018-01-01' AND DATE '2025-12-31'
), demo AS (
    SELECT DISTINCT ON (patient_id) patient_id, birth_year, sex, race
    FROM patients ORDER BY patient_id, hospital_id, birth_year, sex, race
), care AS (
    SELECT c.patient_id, COUNT(*) AS visits, COUNT(DISTINCT e.dx_group) AS conditions,
           MAX(CASE WHEN e.enc_type = 'IP' THEN 1 ELSE 0 END) AS admitted,
           MAX(CASE WHEN e.dx_group = 98 THEN 1 ELSE 0 END) AS dx98, SUM(e.charge) AS charges
    FROM cohort c JOIN encounters e ON e.patient_id = c.patient_id AND e.admit_date >= c.t0 - 365 AND e.admit_date < c.t0
    GROUP BY c.patient_id
), drugs AS (
    SELECT c.patient_id, COUNT(DISTINCT m.drug_id) AS other_drugs
    FROM cohort c JOIN medications m ON m.patient_id = c.patient_id AND m.start_date >= c.t0 - 365 AND m.start_date < c.t0
    GROUP BY c.patient_id
)
SELECT c.drug_id, COUNT(*) AS n,
       ROUND(AVG(EXTRACT(YEAR FROM c.t0) - d.birth_year), 1) AS mean_age,
       ROUND(STDDEV(EXTRACT(YEAR FROM c.t0) - d.birth_year), 1) AS sd_age,
       ROUND(100.0 * COUNT(*) FILTER (WHERE d.sex = 'F') / COUNT(*), 1) AS pct_female,
       ROUND(100.0 * COUNT(*) FILTER (WHERE d.race = 'black') / COUNT(*), 1) AS pct_black,
       ROUND(AVG(COALESCE(visits, 0)), 1) AS mean_visits,
       ROUND(AVG(COALESCE(conditions, 0)), 1) AS mean_conditions,
       ROUND(100.0 * AVG(COALESCE(admitted, 0)), 1) AS pct_admitted,
       ROUND(100.0 * AVG(COALESCE(dx98, 0)), 1) AS pct_dx98,
       ROUND(AVG(COALESCE(other_drugs, 0)), 2) AS mean_other_drugs,
       ROUND(AVG(COALESCE(charges, 0)), 0) AS mean_charges
FROM cohort c
JOIN demo d ON d.patient_id = c.patient_id
LEFT JOIN care ON care.patient_id = c.patient_id
LEFT JOIN drugs ON drugs.patient_id = c.patient_id
GROUP BY c.drug_id
ORDER BY c.drug_id;
