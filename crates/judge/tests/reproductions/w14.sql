-- W14. Errors from rows that the query does not take.
INSERT INTO patients VALUES (1, 1, 1950, 'F', NULL, NULL, NULL), (2, 1, 1950, 'M', NULL, NULL, NULL);
INSERT INTO encounters VALUES (1, 1, 1, '2020-01-10', 2, 'IP', 3, 'E04', 5, 100), (2, 1, 2, '2020-01-10', 0, 'AV', 3, 'E04', 5, 100);
INSERT INTO medications VALUES (1, 1, 1, '2020-01-11', 21, 30), (2, 1, 2, '2021-06-01', 21, 30);
SELECT (SELECT SUM(e.charge / e.length_of_stay) FROM encounters e WHERE e.patient_id = p.patient_id) FROM patients p WHERE p.sex = 'F';
SELECT m.drug_id, SUM(e.charge / e.length_of_stay)
FROM medications m JOIN encounters e ON e.patient_id = m.patient_id AND m.start_date BETWEEN e.admit_date AND e.admit_date + 30
GROUP BY 1;
SELECT RANK() OVER (PARTITION BY e.patient_id ORDER BY e.dx_group / t.days)
FROM encounters e JOIN (SELECT patient_id, SUM(length_of_stay) AS days FROM encounters GROUP BY 1) t USING (patient_id)
WHERE t.days > 0;
