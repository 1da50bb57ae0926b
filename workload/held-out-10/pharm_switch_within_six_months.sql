-- How many new users of drug 7 switched to drug 14 or 21 within six months, by year of start?
-- weight: 2
WITH starts AS (SELECT patient_id, MIN(start_date) AS started FROM medications WHERE drug_id = 7 GROUP BY patient_id)
SELECT EXTRACT(YEAR FROM s.started) AS yr, COUNT(*) AS new_users,
       COUNT(*) FILTER (WHERE EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = s.patient_id AND m.drug_id IN (14, 21)
                                      AND m.start_date > s.started AND m.start_date <= s.started + INTERVAL '6 months')) AS switched
FROM starts s GROUP BY 1 ORDER BY 1;
