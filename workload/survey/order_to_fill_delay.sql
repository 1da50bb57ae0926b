-- How many days pass between a visit and the first fill linked to it, by setting?
-- weight: 3
SELECT e.enc_type, COUNT(*) AS n, AVG(m.first_fill - e.admit_date) AS mean_days, SUM(CASE WHEN m.first_fill < e.admit_date THEN 1 ELSE 0 END) AS before_visit
FROM (SELECT hospital_id, encounter_id, MIN(start_date) AS first_fill FROM medications WHERE encounter_id IS NOT NULL GROUP BY 1, 2) m JOIN encounters e USING (hospital_id, encounter_id) GROUP BY e.enc_type ORDER BY 1;
