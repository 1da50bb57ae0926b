-- What are the baseline characteristics of group 2 patients who did and did not ever get drug 14?
-- weight: 2
WITH c AS (SELECT patient_id, MIN(admit_date) AS d0 FROM encounters WHERE dx_group = 2 GROUP BY patient_id),
p AS (SELECT *, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY hospital_id) AS rn FROM patients),
b AS (SELECT CASE WHEN x.patient_id IS NULL THEN 'untreated' ELSE 'treated' END AS arm,
    EXTRACT(YEAR FROM c.d0) - p.birth_year AS age, p.sex, p.race,
    (SELECT COUNT(*) FROM encounters e WHERE e.patient_id = c.patient_id AND e.admit_date BETWEEN c.d0 - 365 AND c.d0 - 1) AS prior_visits
  FROM c JOIN p ON p.patient_id = c.patient_id AND p.rn = 1
  LEFT JOIN (SELECT DISTINCT patient_id FROM medications WHERE drug_id = 14) x ON x.patient_id = c.patient_id)
SELECT arm, COUNT(*) AS n, ROUND(AVG(age), 1) AS mean_age, COUNT(*) FILTER (WHERE sex = 'F') AS female,
       COUNT(*) FILTER (WHERE race = 'black') AS black, ROUND(AVG(prior_visits), 2) AS mean_prior_visits
FROM b GROUP BY arm ORDER BY arm;
