-- How many warfarin users have one fill, two to five, or more?
-- weight: 11
SELECT CASE WHEN fills = 1 THEN 'a: 1' WHEN fills <= 5 THEN 'b: 2-5' ELSE 'c: 6+' END AS exposure, COUNT(*) AS people
FROM (SELECT DISTINCT patient_id, COUNT(*) OVER (PARTITION BY patient_id) AS fills FROM medications WHERE drug_id = 1799) t GROUP BY exposure ORDER BY exposure;
