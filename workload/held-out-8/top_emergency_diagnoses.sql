-- What were the 20 most common diagnosis groups in the emergency department in 2026?
-- weight: 3
SELECT dx_group, COUNT(*) AS visits FROM encounters
WHERE enc_type = 'ED' AND admit_date >= DATE '2026-01-01' AND admit_date < DATE '2027-01-01'
GROUP BY dx_group ORDER BY visits DESC, dx_group LIMIT 20;
