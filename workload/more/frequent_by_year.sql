SELECT y, COUNT(*) FROM (SELECT patient_id, EXTRACT(YEAR FROM admit_date) y FROM encounters WHERE enc_type = 'ED' GROUP BY 1, 2 HAVING COUNT(*) >= 3) t GROUP BY 1 ORDER BY 1
