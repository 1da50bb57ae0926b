-- Group 98 patients of 2024 by exacerbation class: admitted, two or more emergency days, one, or none.
-- weight: 2
SELECT CASE WHEN ip > 0 THEN 'severe' WHEN ed >= 2 THEN 'frequent' WHEN ed = 1 THEN 'occasional' ELSE 'stable' END AS class,
       COUNT(*) AS n, SUM(charges) AS charges
FROM (SELECT patient_id, COUNT(CASE WHEN enc_type = 'IP' THEN 1 END) AS ip,
             COUNT(DISTINCT CASE WHEN enc_type = 'ED' THEN admit_date END) AS ed, SUM(COALESCE(charge, 0)) AS charges
      FROM encounters
      WHERE dx_group = 98 AND DATE_TRUNC('year', admit_date) = DATE '2024-01-01'
        AND patient_id NOT IN (0, -1, 999999999)
      GROUP BY patient_id) x
GROUP BY 1 ORDER BY 1;
