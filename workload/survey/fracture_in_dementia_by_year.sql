-- How many people had a fracture after a dementia diagnosis, by year of the fracture?
-- weight: 10
SELECT EXTRACT(YEAR FROM f.admit_date) AS yr, COUNT(DISTINCT f.patient_id) AS n FROM encounters f
WHERE f.dx_group = 505 AND f.admit_date > (SELECT MIN(d.admit_date) FROM encounters d WHERE d.patient_id = f.patient_id AND d.dx_group = 78) GROUP BY 1 ORDER BY 1;
