-- Drug eras with a 30-day persistence window for four drugs: number, persons and length.
-- weight: 1
WITH exposure AS (
    SELECT DISTINCT patient_id, drug_id, start_date, start_date + COALESCE(days_supply, 30) AS end_date
    FROM medications WHERE drug_id IN (861, 3335, 1714, 93)
), marked AS (
    SELECT *, CASE WHEN start_date <= MAX(end_date) OVER (PARTITION BY patient_id, drug_id ORDER BY start_date, end_date
                                                         ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) + 30 THEN 0 ELSE 1 END AS opens
    FROM exposure
), numbered AS (
    SELECT *, SUM(opens) OVER (PARTITION BY patient_id, drug_id ORDER BY start_date, end_date ROWS UNBOUNDED PRECEDING) AS era FROM marked
), eras AS (
    SELECT patient_id, drug_id, era, MAX(end_date) - MIN(start_date) AS days FROM numbered GROUP BY patient_id, drug_id, era
)
SELECT drug_id, COUNT(*) AS eras, COUNT(DISTINCT patient_id) AS persons, ROUND(AVG(days), 1) AS mean_days,
       PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY days) AS median_days
FROM eras GROUP BY drug_id ORDER BY drug_id;
