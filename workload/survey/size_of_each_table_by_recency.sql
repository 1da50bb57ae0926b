-- How many people have visits, and how many have fills, since the last refresh?
-- weight: 10
SELECT src, COUNT(*) AS records, COUNT(DISTINCT patient_id) AS people FROM (SELECT 'visit' AS src, patient_id, admit_date AS d FROM encounters UNION ALL SELECT 'fill', patient_id, start_date FROM medications) t WHERE d > '2025-09-30' AND d < '2026-02-01' GROUP BY src ORDER BY src;
