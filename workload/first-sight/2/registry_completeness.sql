-- How complete are race and ZIP in each hospital's registrations?
-- weight: 5
SELECT hospital_id, COUNT(*) AS registrations, COUNT(DISTINCT patient_id) AS persons,
       ROUND(100.0 * COUNT(race) / COUNT(*), 1) AS pct_race, ROUND(100.0 * COUNT(zip3) / COUNT(*), 1) AS pct_zip
FROM patients
GROUP BY hospital_id
ORDER BY hospital_id;
