-- Two-by-two table of diagnosis groups 5 and 11 among patients seen since 2023.
-- weight: 1
SELECT has_a, has_b, COUNT(*) AS patients
FROM (
  SELECT patient_id,
         MAX(CASE WHEN dx_group = 5 THEN 1 ELSE 0 END) AS has_a,
         MAX(CASE WHEN dx_group = 11 THEN 1 ELSE 0 END) AS has_b
  FROM encounters
  WHERE admit_date >= DATE '2023-01-01'
  GROUP BY patient_id
) f
GROUP BY has_a, has_b
ORDER BY has_a, has_b;
