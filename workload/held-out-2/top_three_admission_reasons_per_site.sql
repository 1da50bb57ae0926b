-- The three most common reasons for admission at each site in 2025.
-- weight: 2
SELECT hospital_id, rn, dx_group, stays
FROM (SELECT hospital_id, dx_group, COUNT(*) AS stays,
             ROW_NUMBER() OVER (PARTITION BY hospital_id ORDER BY COUNT(*) DESC, dx_group) AS rn
      FROM encounters WHERE enc_type = 'IP' AND EXTRACT(YEAR FROM admit_date) = 2025 GROUP BY hospital_id, dx_group) r
WHERE rn <= 3 ORDER BY hospital_id, rn;
