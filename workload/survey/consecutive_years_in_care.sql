-- What is the longest run of consecutive years in which people with hypertension were seen for it?
-- weight: 3
WITH y AS (SELECT DISTINCT patient_id, CAST(EXTRACT(YEAR FROM admit_date) AS INTEGER) AS yr FROM encounters WHERE dx_group = 98),
runs AS (SELECT patient_id, COUNT(*) AS len FROM (SELECT patient_id, yr - ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY yr) AS grp FROM y) t GROUP BY patient_id, grp)
SELECT longest, COUNT(*) AS n FROM (SELECT MAX(len) AS longest FROM runs GROUP BY patient_id) t GROUP BY longest ORDER BY longest;
