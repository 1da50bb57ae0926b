-- How many patients had an ED visit within 30 days after a fill of drug 3335, by year of the fill?
-- weight: 5
SELECT EXTRACT(YEAR FROM m.start_date) AS fill_year, COUNT(DISTINCT m.patient_id) AS patients
FROM medications m
INNER JOIN encounters e
        ON e.patient_id = m.patient_id AND e.admit_date > m.start_date AND e.admit_date <= m.start_date + 30
WHERE m.drug_id = 3335 AND e.enc_type = 'ED'
GROUP BY 1
ORDER BY 1;
