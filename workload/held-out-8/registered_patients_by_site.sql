-- How many patients has each hospital registered, and how many are female, deceased or missing race?
-- weight: 1
SELECT hospital_id, COUNT(*) AS patients, SUM(CASE WHEN sex = 'F' THEN 1 ELSE 0 END) AS female,
       COUNT(death_date) AS deceased, SUM(CASE WHEN race IS NULL THEN 1 ELSE 0 END) AS race_missing
FROM patients GROUP BY hospital_id ORDER BY hospital_id;
