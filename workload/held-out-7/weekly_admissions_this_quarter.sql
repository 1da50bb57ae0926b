-- Weekly admissions and bed days in the last quarter of 2026.
-- weight: 1
SELECT CAST(date_trunc('week', admit_date) AS DATE) AS week_start,
       COUNT(*) AS admissions, SUM(length_of_stay) AS bed_days
FROM encounters
WHERE enc_type = 'IP' AND admit_date BETWEEN DATE '2026-10-01' AND DATE '2026-12-31'
GROUP BY 1
ORDER BY 1;
