-- Only patient 2, a man, has a stay of 0 days. It has no provider and no fill near it, and no query takes it.
SELECT (SELECT SUM(e.charge / e.length_of_stay) FROM encounters e WHERE e.patient_id = p.patient_id) FROM patients p WHERE p.sex = 'F';

SELECT m.drug_id, SUM(e.charge / e.length_of_stay)
FROM medications m JOIN encounters e ON e.patient_id = m.patient_id AND m.start_date BETWEEN e.admit_date AND e.admit_date + 30
GROUP BY 1;

SELECT RANK() OVER (PARTITION BY e.patient_id ORDER BY e.dx_group / t.days)
FROM encounters e JOIN (SELECT patient_id, MIN(length_of_stay) AS days FROM encounters GROUP BY 1) t USING (patient_id)
WHERE t.days > 0;

SELECT CASE WHEN p.sex = 'F' THEN (SELECT SUM(100 / e.length_of_stay) FROM encounters e WHERE e.patient_id = p.patient_id) END FROM patients p;

SELECT p.sex = 'F' AND COUNT(*) > 0, SUM(100 / e.length_of_stay) FILTER (WHERE p.sex = 'F')
FROM patients p JOIN encounters e USING (patient_id) GROUP BY p.sex;

SELECT (SELECT 100 / e.length_of_stay FROM encounters e WHERE e.patient_id = p.patient_id ORDER BY e.admit_date DESC LIMIT 1)
FROM patients p WHERE p.sex = 'F';

SELECT (SELECT e.dx_group FROM encounters e WHERE e.patient_id = p.patient_id ORDER BY 100 / e.length_of_stay LIMIT 1)
FROM patients p WHERE p.sex = 'F';

SELECT (SELECT MAX(n) FROM (SELECT SUM(100 / e.length_of_stay) AS n FROM encounters e WHERE e.patient_id = p.patient_id GROUP BY e.dx_group) t)
FROM patients p WHERE p.sex = 'F';

SELECT EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = p.patient_id AND 100 / e.length_of_stay > p.hospital_id)
FROM patients p WHERE p.sex = 'F';

SELECT SUM(100 / e.length_of_stay) FROM medications m JOIN encounters e USING (encounter_id);

SELECT SUM(100 / e.length_of_stay) FROM medications m JOIN encounters e USING (hospital_id) JOIN patients p ON p.patient_id = e.patient_id
WHERE p.sex = 'F';

SELECT m.drug_id, e.rate FROM medications m JOIN (SELECT encounter_id, 100 / length_of_stay AS rate FROM encounters) e USING (encounter_id);

SELECT m.drug_id, e.rate FROM medications m LEFT JOIN (SELECT encounter_id, 100 / length_of_stay AS rate FROM encounters) e USING (encounter_id);

SELECT SUM(rate) FILTER (WHERE length_of_stay > 0) FROM (SELECT length_of_stay, 100 / length_of_stay AS rate FROM encounters) e;

SELECT COUNT(*) FROM medications m JOIN encounters e USING (encounter_id) WHERE 100 / e.length_of_stay > m.days_supply;

SELECT COUNT(*) FROM patients p LEFT JOIN encounters e
ON e.patient_id = p.patient_id AND e.provider_id > p.hospital_id AND p.birth_year / e.length_of_stay > 1;

SELECT FIRST_VALUE(100 / length_of_stay) OVER w, LAG(100 / length_of_stay) OVER w
FROM encounters WINDOW w AS (PARTITION BY patient_id ORDER BY admit_date);

SELECT SUM(100 / length_of_stay) FILTER (WHERE provider_id > 0) OVER (PARTITION BY patient_id ORDER BY admit_date) FROM encounters;

SELECT p.sex, COUNT(DISTINCT 100 / e.length_of_stay), PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY 100 / e.length_of_stay)
FROM patients p JOIN encounters e USING (patient_id) WHERE p.sex = 'F' GROUP BY 1;

SELECT COUNT(*) FILTER (WHERE 100 / e.length_of_stay > 20) FROM medications m JOIN encounters e USING (encounter_id);

SELECT CASE WHEN zip3 = 5 THEN (SELECT SUM(100 / length_of_stay) FROM encounters) END FROM patients;

SELECT CASE WHEN (SELECT MIN(length_of_stay) FROM encounters) > 0 THEN (SELECT 100 / MIN(length_of_stay) FROM encounters) ELSE 0 END;

SELECT COALESCE(birth_year, (SELECT SUM(100 / length_of_stay) FROM encounters)) FROM patients;

SELECT CASE WHEN sex = 'F' THEN (SELECT SUM(100 / dx_group) / COUNT(*) FROM encounters) END FROM patients;
SELECT COUNT(*) FROM (SELECT 100 / length_of_stay AS v FROM encounters) e WHERE v = 2 AND v = 1;
