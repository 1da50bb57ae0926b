-- What is the incidence of group 10 per 1,000 person-years since 2021, by sex?
-- weight: 1
WITH h AS (SELECT patient_id, MIN(admit_date) AS first_seen, MAX(admit_date) AS last_seen,
    MIN(CASE WHEN dx_group = 10 THEN admit_date END) AS onset FROM encounters GROUP BY patient_id),
r AS (SELECT p.sex, h.onset, COALESCE(h.onset, h.last_seen) - DATE '2021-01-01' AS days_at_risk
  FROM h JOIN (SELECT DISTINCT patient_id, sex FROM patients) p ON p.patient_id = h.patient_id
  WHERE first_seen < DATE '2021-01-01' AND last_seen > DATE '2021-01-01' AND (onset IS NULL OR onset > DATE '2021-01-01'))
SELECT sex, COUNT(*) AS at_risk, COUNT(onset) AS cases, ROUND(SUM(days_at_risk) / 365.25, 1) AS person_years,
       ROUND(1000 * 365.25 * COUNT(onset) / NULLIF(SUM(days_at_risk), 0), 2) AS rate
FROM r GROUP BY sex ORDER BY sex;
