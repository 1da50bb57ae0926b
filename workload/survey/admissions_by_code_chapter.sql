-- How many admissions, bed days and charges fall in each chapter of codes?
-- weight: 4
SELECT LEFT(dx_code, 1) AS chapter, COUNT(*) AS stays, SUM(length_of_stay) AS bed_days, SUM(charge) AS charges
FROM encounters WHERE enc_type = 'IP' AND admit_date >= DATE '2021-01-01' GROUP BY LEFT(dx_code, 1) ORDER BY chapter;
