-- The domains have values that would fail, but no row that passes the conditions does.
SELECT SUM(m.days_supply / e.length_of_stay) FROM encounters e JOIN medications m USING (patient_id) WHERE e.length_of_stay <= 7 AND e.dx_group < 9;

SELECT SUM(CASE WHEN e.length_of_stay > 0 THEN m.days_supply / e.length_of_stay ELSE 0 END)
FROM encounters e JOIN medications m USING (patient_id) WHERE e.length_of_stay <= 7;

SELECT COUNT(*) FROM encounters e JOIN medications m USING (patient_id)
WHERE e.length_of_stay <= 7 AND CASE WHEN e.length_of_stay = 0 THEN FALSE ELSE m.days_supply / e.length_of_stay > 1 END;

SELECT COUNT(*) FROM (SELECT * FROM encounters WHERE length_of_stay > 0) e
WHERE NOT EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = e.patient_id AND m.days_supply / e.length_of_stay > 3);

SELECT COUNT(*) FROM encounters JOIN patients USING (patient_id) WHERE charge / (2020 - birth_year) > 300;

SELECT COUNT(*) FROM encounters JOIN patients USING (patient_id) WHERE LN(EXTRACT(YEAR FROM admit_date) - birth_year) > 4;

SELECT SUM(m.days_supply / NULLIF(e.length_of_stay, 0)) FROM encounters e JOIN medications m USING (patient_id) WHERE e.length_of_stay <= 7;

SELECT e.length_of_stay + m.drug_id, SUM(m.days_supply / (e.length_of_stay - 1)) FROM encounters e JOIN medications m USING (patient_id)
WHERE e.length_of_stay <= 7 GROUP BY 1;

SELECT SUM(e.length_of_stay / (m.days_supply + 1)), COUNT(*) FILTER (WHERE m.days_supply / NULLIF(e.length_of_stay, 0) > 3)
FROM encounters e JOIN medications m USING (patient_id) WHERE m.days_supply IN (7, 30, 90);
