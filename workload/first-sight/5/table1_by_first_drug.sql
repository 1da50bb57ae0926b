-- Table 1: age, sex and prior-year care of patients starting drug 3335 versus 477.
WITH ranked AS (
  SELECT patient_id, drug_id, start_date,
         ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY start_date, drug_id) AS rn
  FROM medications WHERE drug_id IN (3335, 477)
), demo AS (
  SELECT patient_id, MIN(birth_year) AS yob, MAX(CASE WHEN sex = 'F' THEN 1 ELSE 0 END) AS female
  FROM patients GROUP BY patient_id
), baseline AS (
  SELECT r.patient_id, r.drug_id, r.start_date, COUNT(e.encounter_id) AS visits,
         MAX(CASE WHEN e.enc_type = 'IP' THEN 1 ELSE 0 END) AS admitted,
         MAX(CASE WHEN e.dx_group = 98 THEN 1 ELSE 0 END) AS dx98
  FROM ranked r
  LEFT JOIN encounters e ON e.patient_id = r.patient_id AND e.admit_date >= r.start_date - 365 AND e.admit_date < r.start_date
  WHERE r.rn = 1
  GROUP BY r.patient_id, r.drug_id, r.start_date
)
SELECT b.drug_id, COUNT(*) AS n, ROUND(AVG(EXTRACT(YEAR FROM b.start_date) - d.yob), 1) AS mean_age,
       SUM(d.female) AS female, ROUND(AVG(b.visits), 2) AS mean_visits, SUM(b.admitted) AS prior_admission, SUM(b.dx98) AS prior_dx98
FROM baseline b JOIN demo d ON d.patient_id = b.patient_id
GROUP BY b.drug_id
ORDER BY b.drug_id;
