SELECT count(*) FROM (SELECT patient_id FROM encounters GROUP BY 1 HAVING count(DISTINCT provider_id) >= 3) t
