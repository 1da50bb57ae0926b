-- W1360. A filter on the patient's token read the patient's number, in a copy that a rewriting had made.
INSERT INTO encounters VALUES (0, 1, 1, '2020-01-10', 3, 'IP', 3, 'E04', 5, 100), (5, 1, 2, '2020-01-10', 2, 'IP', 3, 'E04', 5, 100), (7, 1, 3, '2020-01-10', 2, 'IP', 3, 'E04', 5, 100);
INSERT INTO medications VALUES (5, 1, 2, '2020-01-11', 21, 30);
SELECT m.days_supply, COUNT(*) FROM (SELECT encounter_id FROM encounters WHERE patient_id NOT IN (0, 7)) e LEFT JOIN medications m USING (encounter_id) GROUP BY 1;
