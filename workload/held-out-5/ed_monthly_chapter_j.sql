-- weight: 5
-- Emergency visits with a J code in each month of the 2024-25 season.
SELECT CAST(DATE_TRUNC('month', admit_date) AS DATE) AS visit_month, COUNT(*) AS visits
FROM encounters
WHERE enc_type = 'ED' AND dx_code LIKE 'J%' AND admit_date >= DATE '2024-09-01' AND admit_date < DATE '2025-06-01'
GROUP BY 1
ORDER BY 1;
