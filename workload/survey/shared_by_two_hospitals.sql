-- How many people have been seen at both hospital 8 and hospital 15?
-- weight: 10
SELECT COUNT(*) FROM (SELECT patient_id FROM encounters GROUP BY patient_id HAVING BOOL_OR(hospital_id = 8) AND BOOL_OR(hospital_id = 15)) b;
