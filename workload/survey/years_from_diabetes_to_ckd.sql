-- How long does it take from diabetes to kidney disease?
-- weight: 4
SELECT COUNT(*) AS n, ROUND(AVG((ckd - dm) / 365.25), 2) AS mean_years, PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY ckd - dm) AS median_days
FROM (SELECT patient_id, MIN(CASE WHEN dx_group = 309 THEN admit_date END) AS dm, MIN(CASE WHEN dx_group = 407 THEN admit_date END) AS ckd FROM encounters WHERE dx_group IN (309, 407) GROUP BY patient_id) t WHERE ckd > dm;
