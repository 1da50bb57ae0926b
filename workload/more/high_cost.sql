WITH c AS (SELECT patient_id, SUM(charge) total FROM encounters GROUP BY 1) SELECT COUNT(*) FROM c WHERE total > (SELECT AVG(total) FROM c)
