-- How does a score from stay, emergency arrival and history predict readmission or death in 30
-- days?
-- weight: 1
WITH s AS (
  SELECT LEAST(i.length_of_stay, 7)
       + CASE WHEN EXISTS (SELECT 1 FROM encounters a WHERE a.patient_id = i.patient_id AND a.enc_type = 'ED' AND a.admit_date = i.admit_date) THEN 3 ELSE 0 END
       + (SELECT COUNT(DISTINCT c.dx_group) FROM encounters c WHERE c.patient_id = i.patient_id AND c.admit_date <= i.admit_date AND c.dx_group IN (299, 304, 196, 309, 397, 78)) AS score,
         EXISTS (SELECT 1 FROM encounters r WHERE r.patient_id = i.patient_id AND r.enc_type = 'IP' AND r.admit_date - i.admit_date - i.length_of_stay BETWEEN 1 AND 30)
      OR EXISTS (SELECT 1 FROM patients p WHERE p.patient_id = i.patient_id AND p.death_date <= i.admit_date + i.length_of_stay + 30) AS bad
  FROM encounters i WHERE i.enc_type = 'IP' AND i.length_of_stay IS NOT NULL AND i.admit_date BETWEEN '2023-01-01' AND '2024-12-31')
SELECT score, COUNT(*) AS stays, SUM(bad::int) AS events FROM s GROUP BY score ORDER BY score;
