-- Classify patients as subtype E62 or E42 by the majority of their codes, among those with three or more.
-- weight: 2
WITH c AS (
    SELECT patient_id, SUM(CASE WHEN dx_code LIKE 'E62%' THEN 1 ELSE 0 END) AS a, COUNT(*) AS total
    FROM encounters WHERE dx_code LIKE 'E62%' OR dx_code LIKE 'E42%' GROUP BY patient_id HAVING COUNT(*) >= 3
)
SELECT CASE WHEN 1.0 * a / total > 0.5 THEN 'E62' WHEN 1.0 * a / total < 0.5 THEN 'E42' ELSE 'unclear' END AS subtype,
       COUNT(*) AS n, ROUND(AVG(total), 1) AS mean_codes
FROM c GROUP BY 1 ORDER BY 1;
