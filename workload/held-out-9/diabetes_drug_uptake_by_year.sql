-- How many patients filled each diabetes drug in each year?
-- weight: 1
SELECT EXTRACT(YEAR FROM start_date) AS yr, drug_id, COUNT(DISTINCT patient_id) AS users, COUNT(*) AS fills
FROM medications WHERE drug_id IN (14, 15, 16, 17, 18)
GROUP BY 1, 2 ORDER BY 1, 2;
