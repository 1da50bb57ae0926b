SELECT a, b, COUNT(*) FROM (SELECT patient_id, COUNT(DISTINCT enc_type) a, COUNT(DISTINCT length_of_stay > 1) b FROM encounters GROUP BY 1) t GROUP BY 1, 2 ORDER BY 1, 2
