-- weight: 2
-- Which 20 diagnosis groups had the highest inpatient charges in 2025?
SELECT dx_group, COUNT(*) AS stays, SUM(charge) AS total
FROM encounters
WHERE enc_type = 'IP' AND charge IS NOT NULL AND admit_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31'
GROUP BY dx_group ORDER BY total DESC, dx_group LIMIT 20;
