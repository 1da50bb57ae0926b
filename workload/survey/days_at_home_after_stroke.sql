-- How many of the 180 days after a first stroke admission are spent alive and out of hospital, by
-- sex?
-- weight: 1
WITH i AS (SELECT patient_id, MIN(admit_date) AS t0 FROM encounters WHERE dx_group = 510 AND enc_type = 'IP' GROUP BY 1),
p AS (SELECT i.patient_id, t0, MIN(sex) AS sex, LEAST(t0 + 180, MIN(death_date)) AS t1 FROM i JOIN patients USING (patient_id) GROUP BY i.patient_id, t0),
h AS (SELECT p.patient_id, p.sex, p.t1 - p.t0 AS alive, SUM(LEAST(e.admit_date + COALESCE(e.length_of_stay, 1), p.t1) - e.admit_date) AS in_bed
      FROM p JOIN encounters e ON e.patient_id = p.patient_id AND e.enc_type IN ('IP', 'OS') AND e.admit_date BETWEEN p.t0 AND p.t1 GROUP BY 1, 2, 3)
SELECT sex, COUNT(*) AS n, AVG(GREATEST(alive - in_bed, 0)) AS home_days FROM h GROUP BY sex ORDER BY sex;
