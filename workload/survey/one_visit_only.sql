-- How many people have been seen exactly once, and not in the last year?
-- weight: 10
SELECT COUNT(*) FROM (SELECT 1 AS one FROM encounters GROUP BY patient_id HAVING COUNT(*) = 1 AND MAX(admit_date) < '2025-01-01') t;
