-- How many Black and white women had an inpatient delivery in each year since 2019?
-- weight: 12
SELECT EXTRACT(YEAR FROM e.admit_date) AS yr, p.race, COUNT(DISTINCT p.patient_id) AS n FROM patients p JOIN encounters e ON e.patient_id = p.patient_id
WHERE p.race IN ('black', 'white') AND p.sex = 'F' AND e.dx_group = 289 AND e.enc_type = 'IP' AND e.admit_date >= '2019-01-01' GROUP BY 1, 2 ORDER BY 1, 2;
