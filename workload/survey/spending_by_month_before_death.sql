-- How do charges rise over the last twelve months of life?
-- weight: 3
SELECT FLOOR((d.dod - e.admit_date) / 30.0) AS months_before, COUNT(DISTINCT e.patient_id) AS people, SUM(e.charge) AS charges
FROM (SELECT patient_id, MAX(death_date) AS dod FROM patients GROUP BY patient_id HAVING MAX(death_date) IS NOT NULL) d JOIN encounters e ON e.patient_id = d.patient_id
WHERE d.dod - e.admit_date BETWEEN 0 AND 359 GROUP BY 1 ORDER BY 1;
