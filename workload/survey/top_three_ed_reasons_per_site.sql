-- What are each hospital's three commonest reasons for an emergency visit?
-- weight: 3
SELECT hospital_id, dx_group, n FROM (
  SELECT hospital_id, dx_group, COUNT(*) AS n, ROW_NUMBER() OVER (PARTITION BY hospital_id ORDER BY COUNT(*) DESC, dx_group) AS rk
  FROM encounters WHERE enc_type = 'ED' GROUP BY hospital_id, dx_group) r
WHERE rk <= 3 ORDER BY hospital_id, rk;
