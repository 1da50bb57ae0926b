-- weight: 5
-- Users and fills of drug 1714 in each year since 2016.
SELECT CAST(EXTRACT(YEAR FROM start_date) AS INTEGER) AS yr, COUNT(DISTINCT patient_id) AS users, COUNT(*) AS fills
FROM medications
WHERE drug_id = 1714 AND start_date BETWEEN DATE '2016-01-01' AND DATE '2025-12-31'
GROUP BY 1
ORDER BY 1;
