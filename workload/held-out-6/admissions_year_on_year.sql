-- How have admissions and bed days changed from year to year?
-- weight: 1
WITH annual AS (
    SELECT CAST(EXTRACT(YEAR FROM admit_date) AS INTEGER) AS yr,
           COUNT(*) AS admissions, SUM(length_of_stay) AS bed_days
    FROM encounters WHERE enc_type = 'IP' GROUP BY 1
)
SELECT yr, admissions, bed_days,
       ROUND(100.0 * (admissions - LAG(admissions) OVER (ORDER BY yr)) / LAG(admissions) OVER (ORDER BY yr), 1) AS pct_change
FROM annual
ORDER BY yr;
