-- How many people with breast cancer end up at another hospital than the one that diagnosed it?
-- weight: 3
SELECT first_site, COUNT(*) AS diagnosed, SUM(CASE WHEN last_site IS DISTINCT FROM first_site THEN 1 ELSE 0 END) AS moved FROM (
  SELECT DISTINCT patient_id, FIRST_VALUE(hospital_id) OVER w AS first_site, LAST_VALUE(hospital_id) OVER w AS last_site FROM encounters WHERE dx_group = 397
  WINDOW w AS (PARTITION BY patient_id ORDER BY admit_date, hospital_id ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)) t GROUP BY first_site ORDER BY first_site;
