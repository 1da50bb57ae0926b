SELECT drug_id, COUNT(*) FROM (SELECT patient_id, drug_id, MIN(start_date) d FROM medications WHERE drug_id BETWEEN 1 AND 30 GROUP BY 1, 2) t WHERE d >= DATE '2020-01-01' GROUP BY 1 ORDER BY 1
