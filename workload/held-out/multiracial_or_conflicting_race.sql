-- How many people are recorded as multiracial, or with two different races?
-- weight: 10
SELECT COUNT(*) FROM (SELECT patient_id FROM patients WHERE race IS NOT NULL GROUP BY patient_id HAVING MIN(race) <> MAX(race) OR MAX(race) = 'multiple') t;
