-- What are the five inpatient diagnosis groups with the highest charges at each hospital in 2026?
-- weight: 1
SELECT hospital_id, rnk, dx_group, stays, charges
FROM (
  SELECT hospital_id, dx_group, COUNT(*) AS stays, SUM(charge) AS charges,
         ROW_NUMBER() OVER (PARTITION BY hospital_id ORDER BY SUM(charge) DESC, dx_group) AS rnk
  FROM encounters WHERE enc_type = 'IP' AND admit_date >= DATE '2026-01-01' AND charge IS NOT NULL
  GROUP BY hospital_id, dx_group
) t
WHERE rnk <= 5 ORDER BY hospital_id, rnk;
