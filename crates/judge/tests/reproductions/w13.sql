-- W13. "Division by zero" from a value that no row has.
INSERT INTO encounters VALUES (1, 1, 1, '2020-01-10', 3, 'IP', 3, 'E04', 5, 100), (2, 1, 2, '2020-01-10', 2, 'IP', 3, 'E04', 5, 100);
INSERT INTO medications VALUES (1, 1, 1, '2020-01-11', 21, 30), (2, 1, 2, '2020-01-11', 21, 30);
SELECT SUM(m.days_supply / e.length_of_stay) FROM encounters e JOIN medications m USING (patient_id) WHERE e.length_of_stay <= 7;
SELECT SUM(CASE WHEN e.length_of_stay > 0 THEN m.days_supply / e.length_of_stay ELSE 0 END)
FROM encounters e JOIN medications m USING (patient_id) WHERE e.length_of_stay <= 7;
SELECT COUNT(*) FROM encounters e JOIN medications m USING (patient_id)
WHERE e.length_of_stay <= 7 AND CASE WHEN e.length_of_stay = 0 THEN FALSE ELSE m.days_supply / e.length_of_stay > 1 END;
