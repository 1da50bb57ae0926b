-- What is the yearly prevalence of diagnosis 98 per 1,000 patients seen?
SELECT EXTRACT(YEAR FROM admit_date) AS yr,
       COUNT(DISTINCT patient_id) AS seen,
       COUNT(DISTINCT CASE WHEN dx_group = 98 THEN patient_id END) AS cases,
       ROUND(1000.0 * COUNT(DISTINCT CASE WHEN dx_group = 98 THEN patient_id END) / COUNT(DISTINCT patient_id), 1) AS per_1000
FROM encounters
WHERE admit_date >= DATE '2015-01-01' AND admit_date < DATE '2026-01-01'
GROUP BY 1
ORDER BY 1;
