-- weight: 2
-- How many patients were treated within 60 days of their first diagnosis 98, by race?
WITH idx AS (SELECT patient_id, MIN(admit_date) AS dt FROM encounters WHERE dx_group = 98 GROUP BY 1),
demo AS (SELECT patient_id, MAX(race) AS race FROM patients GROUP BY 1)
SELECT COALESCE(d.race, 'unknown') AS race, COUNT(DISTINCT i.patient_id) AS diagnosed, COUNT(DISTINCT m.patient_id) AS treated
FROM idx i LEFT JOIN demo d ON d.patient_id = i.patient_id
LEFT JOIN medications m ON m.patient_id = i.patient_id AND m.drug_id IN (861, 2098) AND m.start_date BETWEEN i.dt AND i.dt + 60
GROUP BY 1 ORDER BY 1;
