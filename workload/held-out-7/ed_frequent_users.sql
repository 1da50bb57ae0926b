-- How are 2025 ED users spread by number of visits, and what do they account for?
-- weight: 2
WITH per_pt AS (
  SELECT patient_id, COUNT(*) AS visits, SUM(charge) AS charges
  FROM encounters
  WHERE enc_type = 'ED' AND admit_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31'
  GROUP BY patient_id
)
SELECT CASE WHEN visits = 1 THEN '1' WHEN visits <= 3 THEN '2-3' ELSE '4+' END AS visit_band,
       COUNT(*) AS patients, SUM(visits) AS visits, SUM(charges) AS charges
FROM per_pt
GROUP BY 1
ORDER BY 1;
