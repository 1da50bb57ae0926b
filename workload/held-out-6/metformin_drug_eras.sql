-- How many continuous episodes of metformin (drug 21) are there, allowing 30-day gaps, and how long do they last?
-- weight: 1
WITH exposure AS (
    SELECT DISTINCT patient_id, start_date, start_date + COALESCE(days_supply, 30) AS end_date
    FROM medications WHERE drug_id = 21
), marked AS (
    SELECT patient_id, start_date, end_date,
           CASE WHEN start_date <= MAX(end_date) OVER (PARTITION BY patient_id ORDER BY start_date, end_date
                     ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) + 30 THEN 0 ELSE 1 END AS new_era
    FROM exposure
), numbered AS (
    SELECT patient_id, start_date, end_date,
           SUM(new_era) OVER (PARTITION BY patient_id ORDER BY start_date, end_date ROWS UNBOUNDED PRECEDING) AS era
    FROM marked
), eras AS (
    SELECT patient_id, era, MAX(end_date) - MIN(start_date) AS era_days, COUNT(*) AS fills
    FROM numbered GROUP BY patient_id, era
)
SELECT COUNT(DISTINCT patient_id) AS patients, COUNT(*) AS eras,
       ROUND(AVG(fills), 2) AS mean_fills, ROUND(AVG(era_days), 1) AS mean_days,
       PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY era_days) AS median_days
FROM eras;
