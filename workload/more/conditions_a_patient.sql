SELECT n, COUNT(*) FROM (SELECT patient_id, COUNT(DISTINCT dx_group) n FROM encounters WHERE dx_group IN (1, 2, 3, 6) GROUP BY 1) t GROUP BY 1 ORDER BY 1
