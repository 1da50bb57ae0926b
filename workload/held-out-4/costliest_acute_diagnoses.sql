-- weight: 2
-- Which 15 diagnoses had the highest acute care charges in 2024?
SELECT dx_group, SUM(charge) AS charges, COUNT(*) AS visits FROM encounters
WHERE enc_type IN ('IP', 'ED', 'OS') AND charge > 0 AND admit_date BETWEEN '2024-01-01' AND '2024-12-31'
GROUP BY dx_group ORDER BY charges DESC, dx_group LIMIT 15;
