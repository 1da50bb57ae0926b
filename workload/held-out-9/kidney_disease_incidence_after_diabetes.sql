-- What is the incidence of kidney disease per 1,000 person-years after a first diabetes diagnosis, by sex?
-- weight: 1
WITH firsts AS (
  SELECT patient_id, MIN(admit_date) FILTER (WHERE dx_group = 2) AS dm, MIN(admit_date) FILTER (WHERE dx_group = 12) AS ckd, MAX(admit_date) AS last_seen
  FROM encounters GROUP BY patient_id
), person AS (SELECT DISTINCT ON (patient_id) patient_id, sex FROM patients ORDER BY patient_id, hospital_id)
SELECT sex, COUNT(*) AS at_risk, COUNT(ckd) AS events,
       ROUND(SUM(COALESCE(ckd, last_seen) - dm) / 365.25, 1) AS person_years,
       ROUND(1000 * COUNT(ckd) / NULLIF(SUM(COALESCE(ckd, last_seen) - dm) / 365.25, 0), 2) AS rate
FROM firsts JOIN person USING (patient_id)
WHERE dm IS NOT NULL AND (ckd IS NULL OR ckd > dm)
GROUP BY sex ORDER BY sex;
