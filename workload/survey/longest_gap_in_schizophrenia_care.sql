-- How many people with schizophrenia have gone more than half a year between visits?
-- weight: 3
WITH g AS (SELECT patient_id, admit_date - LAG(admit_date) OVER (PARTITION BY patient_id ORDER BY admit_date) AS gap FROM encounters WHERE patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 181))
SELECT COUNT(*) AS people, COUNT(*) FILTER (WHERE longest > 183) AS with_gap, AVG(longest) AS mean_longest FROM (SELECT patient_id, MAX(gap) AS longest FROM g GROUP BY patient_id) t;
