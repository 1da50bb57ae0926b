-- How many people filled a direct anticoagulant in each year?
-- weight: 15
SELECT EXTRACT(YEAR FROM start_date)::int AS yr, COUNT(DISTINCT patient_id) AS users, COUNT(*) AS fills
FROM medications WHERE drug_id = 3036 GROUP BY yr ORDER BY yr;
