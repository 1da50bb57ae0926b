-- How many people have an injury code marked as an initial encounter?
-- weight: 10
SELECT COUNT(DISTINCT patient_id) FROM encounters WHERE SUBSTRING(dx_code, 1, 1) IN ('S', 'T') AND RIGHT(dx_code, 1) = 'A' AND LENGTH(dx_code) = 7;
