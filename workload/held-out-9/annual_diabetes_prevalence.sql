-- What share of patients seen each year had a diabetes diagnosis that year?
-- weight: 2
SELECT EXTRACT(YEAR FROM admit_date) AS year,
       COUNT(DISTINCT patient_id) AS seen,
       COUNT(DISTINCT patient_id) FILTER (WHERE dx_group = 2) AS cases,
       ROUND(1000.0 * COUNT(DISTINCT patient_id) FILTER (WHERE dx_group = 2) / COUNT(DISTINCT patient_id), 1) AS per_1000
FROM encounters GROUP BY 1 ORDER BY 1;
