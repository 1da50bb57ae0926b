SELECT dx_code, COUNT(DISTINCT patient_id) FROM encounters WHERE dx_code IN ('E0412', 'A0001', 'C0301') GROUP BY 1 ORDER BY 1
