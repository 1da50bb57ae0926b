-- How are emergency charges spread, in steps of 1,000?
-- weight: 3
SELECT LEAST(FLOOR(charge / 1000), 15) * 1000 AS from_charge, COUNT(*) AS visits FROM encounters WHERE enc_type = 'ED' AND charge IS NOT NULL AND admit_date >= '2024-01-01' GROUP BY 1 ORDER BY 1;
