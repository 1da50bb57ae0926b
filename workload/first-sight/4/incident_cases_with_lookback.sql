-- How many incident cases of diagnosis 412 were there each year, requiring a year of prior history?
WITH firsts AS (
  SELECT patient_id, MIN(admit_date) AS first_seen, MIN(admit_date) FILTER (WHERE dx_group = 412) AS first_dx
  FROM encounters GROUP BY patient_id
)
SELECT EXTRACT(YEAR FROM first_dx) AS dx_year, COUNT(*) AS incident_cases
FROM firsts
WHERE first_dx - first_seen >= 365 AND first_dx BETWEEN DATE '2014-01-01' AND DATE '2025-12-31'
GROUP BY 1
ORDER BY 1;
