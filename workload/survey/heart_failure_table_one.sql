-- Baseline table for people with heart failure.
-- weight: 5
WITH c AS (SELECT patient_id, MIN(admit_date) AS idx FROM encounters WHERE dx_group = 304 GROUP BY patient_id),
d AS (SELECT patient_id, MIN(birth_year) AS yob, MIN(sex) AS sex FROM patients GROUP BY patient_id),
h AS (SELECT c.patient_id, MAX(CASE WHEN e.dx_group = 309 THEN 1 ELSE 0 END) AS dm, MAX(CASE WHEN e.dx_group = 98 THEN 1 ELSE 0 END) AS htn, COUNT(e.encounter_id) AS visits
      FROM c LEFT JOIN encounters e ON e.patient_id = c.patient_id AND e.admit_date BETWEEN c.idx - 365 AND c.idx - 1 GROUP BY c.patient_id)
SELECT COUNT(*) AS n, AVG(EXTRACT(YEAR FROM idx) - yob) AS mean_age, AVG(CASE WHEN sex = 'F' THEN 1.0 ELSE 0.0 END) AS female, AVG(dm) AS diabetes, AVG(htn) AS hypertension, AVG(visits) AS prior_visits
FROM c JOIN d USING (patient_id) JOIN h USING (patient_id);
