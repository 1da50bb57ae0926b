-- Each of these takes the stay of 0 days, or divides by zero in every row.
SELECT COUNT(dx_group / 0) FROM encounters;

SELECT patient_id, COUNT(dx_group / length_of_stay) FROM encounters GROUP BY 1;

SELECT COUNT(*) FROM encounters WHERE dx_group / length_of_stay IS NULL;

SELECT COUNT(*) FROM encounters WHERE 1 / (dx_group - 9) IS NOT NULL;

SELECT SUM(CASE WHEN 1 / length_of_stay > 0 THEN 1 ELSE 1 END) FROM encounters;

SELECT (SELECT SUM(100 / e.length_of_stay) FROM encounters e WHERE e.patient_id = p.patient_id) FROM patients p WHERE p.sex = 'M';

SELECT SUM(m.days_supply / e.length_of_stay) FROM encounters e JOIN medications m USING (patient_id) WHERE e.length_of_stay <= 7;

SELECT m.drug_id, SUM(100 / e.length_of_stay) FROM medications m JOIN encounters e USING (hospital_id) GROUP BY 1;

SELECT LEAD(100 / length_of_stay) OVER (PARTITION BY patient_id ORDER BY admit_date) FROM encounters;

SELECT CASE WHEN sex = 'F' THEN (SELECT SUM(100 / length_of_stay) FROM encounters) END FROM patients;
SELECT (SELECT SUM(100 / length_of_stay) FROM encounters) FROM patients WHERE 100 / birth_year < 5;
SELECT COUNT(*) FROM encounters a JOIN encounters b USING (patient_id) WHERE 100 / a.length_of_stay > 500 AND 100 / b.length_of_stay > 500;
SELECT COUNT(*) FROM (SELECT 100 / length_of_stay AS v FROM encounters) e WHERE v = 2 AND v = 2.0;
