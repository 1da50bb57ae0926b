-- weight: 5
-- Which hospitals have at least 11 users of drug 2098 since 2020?
SELECT hospital_id, COUNT(DISTINCT patient_id) AS n_patients
FROM medications
WHERE drug_id = 2098 AND start_date >= DATE '2020-01-01'
GROUP BY hospital_id
HAVING COUNT(DISTINCT patient_id) >= 11 ORDER BY 2 DESC, 1;
