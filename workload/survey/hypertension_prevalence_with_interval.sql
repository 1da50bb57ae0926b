-- What is the prevalence of hypertension by sex, with its standard error?
-- weight: 4
WITH x AS (SELECT p.sex, COUNT(*) AS n, COUNT(h.patient_id) * 1.0 / COUNT(*) AS prev FROM (SELECT DISTINCT patient_id, sex FROM patients WHERE sex <> 'U') p
           LEFT JOIN (SELECT patient_id FROM encounters WHERE dx_group = 98 GROUP BY patient_id) h ON h.patient_id = p.patient_id GROUP BY p.sex)
SELECT sex, n, ROUND(prev, 4) AS prevalence, ROUND(SQRT(prev * (1 - prev) / n), 4) AS se FROM x ORDER BY sex;
