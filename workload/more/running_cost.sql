SELECT COUNT(DISTINCT patient_id) FROM (SELECT patient_id, SUM(charge) OVER (PARTITION BY patient_id, EXTRACT(YEAR FROM admit_date) ORDER BY admit_date) c FROM encounters) t WHERE c > 10000
