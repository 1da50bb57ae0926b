-- How many persons have each of the ten commonest conditions, by year, sex and decade of age (Achilles 404)?
-- weight: 1
SELECT 404 AS analysis_id, CAST(co.dx_group AS VARCHAR(255)) AS stratum_1, CAST(EXTRACT(YEAR FROM co.admit_date) AS VARCHAR(255)) AS stratum_2,
       p.sex AS stratum_3, FLOOR((EXTRACT(YEAR FROM co.admit_date) - p.birth_year) / 10) AS stratum_4, COUNT(DISTINCT p.patient_id) AS count_value
FROM patients p INNER JOIN encounters co ON p.patient_id = co.patient_id AND p.hospital_id = co.hospital_id
WHERE co.dx_group <= 10 AND co.admit_date >= DATE '2024-01-01'
GROUP BY co.dx_group, EXTRACT(YEAR FROM co.admit_date), p.sex, FLOOR((EXTRACT(YEAR FROM co.admit_date) - p.birth_year) / 10) ORDER BY 2, 3, 4, 5;
