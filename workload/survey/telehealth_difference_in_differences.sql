-- Emergency visits in 2019 and 2021 for chronically ill people who did and did not take up
-- telehealth in 2020.
-- weight: 1
WITH c AS (SELECT patient_id, MAX(CASE WHEN enc_type = 'TH' AND EXTRACT(YEAR FROM admit_date) = 2020 THEN 1 ELSE 0 END) AS adopter FROM encounters GROUP BY patient_id
           HAVING SUM(CASE WHEN dx_group IN (98, 309, 304) AND admit_date < '2019-01-01' THEN 1 ELSE 0 END) > 0),
panel AS (SELECT c.patient_id, c.adopter, y.yr, COUNT(e.encounter_id) AS ed FROM c CROSS JOIN (SELECT 2019 AS yr UNION ALL SELECT 2021) y
          LEFT JOIN encounters e ON e.patient_id = c.patient_id AND e.enc_type = 'ED' AND EXTRACT(YEAR FROM e.admit_date) = y.yr GROUP BY 1, 2, 3)
SELECT adopter, yr, COUNT(*) AS n, AVG(ed) AS mean_ed, STDDEV_SAMP(ed) AS sd FROM panel GROUP BY adopter, yr ORDER BY adopter, yr;
