SELECT (SELECT SUM(100 / length_of_stay) FROM encounters) FROM patients LIMIT 0;
SELECT (SELECT 100 / COUNT(*) FROM encounters WHERE dx_group = 99) FROM patients LIMIT 0;
SELECT n FROM (SELECT patient_id, (SELECT SUM(100 / length_of_stay) FROM encounters) AS n FROM patients) p
JOIN medications m USING (patient_id) WHERE m.drug_id = 99;
SELECT n FROM (SELECT birth_year, MAX((SELECT SUM(100 / length_of_stay) FROM encounters)) AS n FROM patients GROUP BY 1) p
WHERE birth_year = 2020;
SELECT n, r FROM (SELECT birth_year, (SELECT SUM(100 / length_of_stay) FROM encounters) AS n,
RANK() OVER (PARTITION BY birth_year ORDER BY patient_id) AS r FROM patients) p WHERE birth_year = 2020;
SELECT n FROM (SELECT birth_year, (SELECT SUM(100 / length_of_stay) FROM encounters) AS n FROM patients
UNION ALL SELECT birth_year, 1::bigint FROM patients) p WHERE birth_year = 2020;
SELECT n FROM medications m LEFT JOIN (SELECT patient_id, (SELECT SUM(100 / length_of_stay) FROM encounters) AS n FROM patients) p
USING (patient_id) WHERE m.drug_id = 99;
SELECT (SELECT SUM(100 / length_of_stay) FROM encounters) FROM patients p
WHERE EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = p.patient_id AND m.drug_id = 99);
SELECT (SELECT MAX(drug_id) + (SELECT SUM(100 / length_of_stay) FROM encounters) FROM medications m WHERE m.patient_id = p.patient_id)
FROM patients p WHERE birth_year = 2020;
