-- How many living people are registered at three or more hospitals?
-- weight: 10
SELECT COUNT(*) FROM (SELECT patient_id FROM patients GROUP BY patient_id HAVING COUNT(DISTINCT hospital_id) >= 3 AND COUNT(death_date) = 0) t;
