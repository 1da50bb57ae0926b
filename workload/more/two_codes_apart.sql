SELECT COUNT(*) FROM (SELECT patient_id FROM encounters WHERE dx_group = 2 GROUP BY 1 HAVING MAX(admit_date) - MIN(admit_date) >= 30) t
