-- How well does a LACE-like score predict readmission or death within 30 days of a 2024 stay?
-- weight: 1
WITH stays AS (
  SELECT DISTINCT patient_id, admit_date, length_of_stay AS los
  FROM encounters
  WHERE enc_type = 'IP' AND length_of_stay IS NOT NULL AND admit_date BETWEEN DATE '2024-01-01' AND DATE '2024-12-31'
), features AS (
  SELECT s.patient_id, s.admit_date, s.los,
         MAX(CASE WHEN e.enc_type = 'ED' AND s.admit_date - e.admit_date BETWEEN 0 AND 1 THEN 3 ELSE 0 END) AS acuity,
         COUNT(DISTINCT CASE WHEN e.admit_date < s.admit_date AND e.dx_group IN (98, 309, 520, 201, 412, 93) THEN e.dx_group END) AS comorbidities,
         SUM(CASE WHEN e.enc_type = 'ED' AND s.admit_date - e.admit_date BETWEEN 2 AND 180 THEN 1 ELSE 0 END) AS ed_visits,
         MAX(CASE WHEN e.enc_type = 'IP' AND e.admit_date > s.admit_date + s.los THEN 1 ELSE 0 END) AS readmitted
  FROM stays s
  JOIN encounters e ON e.patient_id = s.patient_id AND e.admit_date BETWEEN s.admit_date - 365 AND s.admit_date + s.los + 30
  GROUP BY s.patient_id, s.admit_date, s.los
), scored AS (
  SELECT CASE WHEN los <= 3 THEN los WHEN los <= 6 THEN 4 WHEN los <= 13 THEN 5 ELSE 7 END
           + acuity + LEAST(comorbidities, 5) + LEAST(ed_visits, 4) AS lace,
         CASE WHEN readmitted = 1 OR d.died <= f.admit_date + los + 30 THEN 1 ELSE 0 END AS outcome
  FROM features f
  LEFT JOIN (SELECT patient_id, MIN(death_date) AS died FROM patients GROUP BY patient_id) d ON d.patient_id = f.patient_id
  WHERE d.died IS NULL OR d.died > f.admit_date + los
)
SELECT CASE WHEN lace <= 4 THEN '1 low' WHEN lace <= 9 THEN '2 moderate' ELSE '3 high' END AS risk,
       COUNT(*) AS stays, SUM(outcome) AS events, ROUND(100.0 * AVG(outcome), 1) AS pct
FROM scored GROUP BY 1 ORDER BY 1;
