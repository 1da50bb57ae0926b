SELECT n, COUNT(*) FROM (SELECT patient_id, COUNT(DISTINCT hospital_id) n FROM encounters GROUP BY 1) t GROUP BY 1 ORDER BY 1
