-- What is the incidence of diagnosis 93 per 1,000 person-years, by sex?
WITH obs AS (
  SELECT patient_id, MIN(admit_date) AS entry_date, MAX(admit_date) AS last_date,
         MIN(CASE WHEN dx_group = 93 THEN admit_date END) AS event_date
  FROM encounters
  WHERE admit_date BETWEEN DATE '2011-01-01' AND DATE '2025-12-31'
  GROUP BY patient_id
), s AS (SELECT patient_id, MIN(sex) AS sex FROM patients GROUP BY patient_id)
SELECT s.sex, COUNT(*) AS at_risk, COUNT(event_date) AS events,
       ROUND(SUM(COALESCE(event_date, last_date) - entry_date) / 365.25, 1) AS person_years,
       ROUND(365250.0 * COUNT(event_date) / NULLIF(SUM(COALESCE(event_date, last_date) - entry_date), 0), 2) AS rate_per_1000
FROM obs JOIN s USING (patient_id)
WHERE event_date IS NULL OR event_date > entry_date
GROUP BY s.sex
ORDER BY s.sex;
