-- What is the distribution of a weighted comorbidity score over 2024 and 2025?
-- weight: 1
WITH s AS (SELECT patient_id,
    MAX(CASE WHEN dx_code LIKE 'I%' THEN 1 ELSE 0 END) + MAX(CASE WHEN SUBSTR(dx_code, 1, 3) IN ('E04', 'E30', 'E56') THEN 1 ELSE 0 END)
    + MAX(CASE WHEN dx_code LIKE 'J%' THEN 1 ELSE 0 END) + MAX(CASE WHEN dx_code LIKE 'N%' THEN 2 ELSE 0 END)
    + MAX(CASE WHEN dx_code LIKE 'C%' THEN 2 ELSE 0 END) AS score
  FROM encounters WHERE admit_date BETWEEN DATE '2024-01-01' AND DATE '2025-12-31' GROUP BY patient_id)
SELECT LEAST(score, 5) AS score, COUNT(*) AS patients FROM s GROUP BY 1 ORDER BY 1;
