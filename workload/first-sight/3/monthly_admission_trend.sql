-- How do monthly admissions compare with the same month a year earlier, with a three-month moving average?
-- weight: 2
WITH monthly AS (
    SELECT CAST(DATE_TRUNC('month', admit_date) AS DATE) AS month_start, COUNT(*) AS admissions
    FROM encounters
    WHERE enc_type = 'IP' AND admit_date BETWEEN DATE '2023-01-01' AND DATE '2025-12-31'
    GROUP BY 1
)
SELECT month_start, admissions,
       admissions - LAG(admissions, 12) OVER (ORDER BY month_start) AS change_on_year,
       ROUND(AVG(admissions) OVER (ORDER BY month_start ROWS BETWEEN 2 PRECEDING AND CURRENT ROW), 1) AS moving_avg
FROM monthly
ORDER BY month_start;
