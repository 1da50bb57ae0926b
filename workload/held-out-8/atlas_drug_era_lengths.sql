-- How many drug eras of drugs 7 and 14 are there with a 30-day persistence window, and how long are they (OHDSI)?
-- weight: 1
WITH ex AS (SELECT DISTINCT patient_id, drug_id, start_date, start_date + COALESCE(days_supply, 30) AS end_date FROM medications WHERE drug_id IN (7, 14)),
flagged AS (SELECT *, CASE WHEN start_date <= MAX(end_date) OVER (PARTITION BY patient_id, drug_id ORDER BY start_date, end_date
    ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) + 30 THEN 0 ELSE 1 END AS is_start FROM ex),
grp AS (SELECT *, SUM(is_start) OVER (PARTITION BY patient_id, drug_id ORDER BY start_date, end_date ROWS UNBOUNDED PRECEDING) AS era FROM flagged),
eras AS (SELECT patient_id, drug_id, MAX(end_date) - MIN(start_date) AS era_days FROM grp GROUP BY patient_id, drug_id, era)
SELECT drug_id, COUNT(*) AS eras, COUNT(DISTINCT patient_id) AS persons, ROUND(AVG(era_days), 1) AS mean_days
FROM eras GROUP BY drug_id ORDER BY drug_id;
