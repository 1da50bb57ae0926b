SELECT dx_group, COUNT(DISTINCT patient_id) n FROM encounters WHERE patient_id IN (SELECT patient_id FROM medications WHERE drug_id = 14) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10
