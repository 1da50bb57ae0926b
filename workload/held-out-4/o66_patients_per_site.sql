-- weight: 9
-- How many patients with an O66 code has each hospital seen since 2020?
SELECT hospital_id, COUNT(DISTINCT patient_id) AS n FROM encounters
WHERE dx_code LIKE 'O66%' AND admit_date >= '2020-01-01'
GROUP BY hospital_id ORDER BY n DESC, hospital_id;
