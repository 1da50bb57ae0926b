-- How many Black adults have had both first-line antihypertensives?
-- weight: 10
WITH panel_1 AS (SELECT patient_id FROM patients WHERE race = 'black' AND birth_year <= 2007),
panel_2 AS (SELECT patient_id FROM medications WHERE drug_id = 861),
panel_3 AS (SELECT patient_id FROM medications WHERE drug_id = 2098)
SELECT COUNT(*) FROM (SELECT * FROM panel_1 INTERSECT SELECT * FROM panel_2 INTERSECT SELECT * FROM panel_3) q;
