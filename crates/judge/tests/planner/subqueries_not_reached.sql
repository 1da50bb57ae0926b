-- Each subquery divides by the stay of 0 days, but nobody was born in 2020.
SELECT (SELECT SUM(100 / length_of_stay) FROM encounters) FROM patients WHERE birth_year = 2020;

SELECT sex, (SELECT SUM(100 / length_of_stay) FROM encounters), (SELECT SUM(100 / length_of_stay) FROM encounters) + 1 FROM patients WHERE birth_year = 2020 GROUP BY 1;

SELECT sex FROM patients WHERE birth_year = 2020 GROUP BY 1 HAVING COUNT(*) > (SELECT SUM(100 / length_of_stay) FROM encounters);

SELECT COUNT(*) FROM patients WHERE birth_year > 2019 AND hospital_id > (SELECT SUM(100 / length_of_stay) FROM encounters);

SELECT COUNT(*) FROM patients WHERE birth_year < 2020 OR hospital_id > (SELECT SUM(100 / length_of_stay) FROM encounters);

SELECT birth_year = 2020 AND hospital_id > (SELECT SUM(100 / length_of_stay) FROM encounters) FROM patients;

SELECT SUM((SELECT SUM(100 / length_of_stay) FROM encounters)) FILTER (WHERE birth_year = 2020) FROM patients;

SELECT sex FROM patients WHERE birth_year = 2020 ORDER BY (SELECT SUM(100 / length_of_stay) FROM encounters);

SELECT (SELECT SUM(100 / length_of_stay) FROM encounters) FROM patients p JOIN medications m ON m.patient_id = p.birth_year;

SELECT zip3 IN (SELECT 100 / length_of_stay FROM encounters) FROM patients WHERE birth_year = 2020;

SELECT (SELECT COUNT(*) FROM encounters WHERE 100 / length_of_stay > 1) FROM patients WHERE birth_year = 2020;

SELECT CASE WHEN birth_year = 2020 THEN (SELECT COUNT(*) FROM encounters WHERE 100 / length_of_stay > 1) END FROM patients;

SELECT CASE WHEN birth_year = 2020 THEN EXISTS (SELECT 1 FROM encounters WHERE 100 / length_of_stay > 999) END FROM patients;

-- These are reached, and do not fail.
SELECT sex, (SELECT SUM(100 / dx_group) FROM encounters), (SELECT SUM(charge) / COUNT(*) FROM encounters) FROM patients;

SELECT sex = 'F' OR birth_year > (SELECT SUM(9000 / dx_group) FROM encounters), zip3 = 1 AND EXISTS (SELECT 1 FROM encounters WHERE 9 / dx_group = 1)
FROM patients;

-- A guard raises no error that the query would not.
SELECT v FROM (
  SELECT length_of_stay, 100 / length_of_stay > 1 AND dx_group < (SELECT SUM(900 / dx_group) FROM encounters) AS v FROM encounters
) e WHERE length_of_stay > 0;

SELECT v FROM (
  SELECT length_of_stay, SUM((SELECT SUM(900 / dx_group) FROM encounters)) FILTER (WHERE 100 / length_of_stay > 1) AS v FROM encounters GROUP BY 1
) e WHERE length_of_stay > 0;

SELECT v FROM (
  SELECT length_of_stay, (SELECT SUM(900 / dx_group) FROM encounters) AS v
  FROM (SELECT length_of_stay FROM encounters WHERE 100 / length_of_stay > 1 UNION ALL SELECT drug_id FROM medications) u
) e WHERE length_of_stay > 0;
