-- Users and fills of drugs 14 and 28 per year.
-- weight: 3
SELECT drug_id, EXTRACT(YEAR FROM start_date) AS fill_year,
       COUNT(DISTINCT patient_id) AS users, COUNT(*) AS fills, SUM(days_supply) AS days_supplied
FROM medications
WHERE drug_id IN (14, 28)
GROUP BY drug_id, EXTRACT(YEAR FROM start_date)
ORDER BY drug_id, fill_year;
