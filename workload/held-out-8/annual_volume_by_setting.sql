-- How many encounters and patients were there each year in each care setting?
-- weight: 3
SELECT EXTRACT(YEAR FROM admit_date) AS yr, enc_type, COUNT(*) AS encounters, COUNT(DISTINCT patient_id) AS patients
FROM encounters GROUP BY 1, 2 ORDER BY 1, 2;
