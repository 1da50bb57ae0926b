-- weight: 2
-- Number and length of eras on drugs 2567 and 3804, allowing gaps of 30 days.
WITH cteDrugTarget AS (
  SELECT patient_id AS person_id, drug_id, start_date, MAX(start_date + COALESCE(days_supply, 1)) AS end_date
  FROM medications WHERE drug_id IN (2567, 3804) GROUP BY patient_id, drug_id, start_date
), cteStarts AS (
  SELECT t.*, CASE WHEN start_date <= MAX(end_date) OVER (PARTITION BY person_id, drug_id ORDER BY start_date
                                        ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) + 30 THEN 0 ELSE 1 END AS is_start
  FROM cteDrugTarget t
), cteGroups AS (
  SELECT s.*, SUM(is_start) OVER (PARTITION BY person_id, drug_id ORDER BY start_date ROWS UNBOUNDED PRECEDING) AS group_idx
  FROM cteStarts s
), drug_era AS (
  SELECT person_id, drug_id, MAX(end_date) - MIN(start_date) AS era_days FROM cteGroups GROUP BY person_id, drug_id, group_idx
)
SELECT drug_id, COUNT(DISTINCT person_id) AS person_count, COUNT(*) AS era_count, ROUND(CAST(AVG(era_days) AS NUMERIC(24, 10)), 1) AS avg_days
FROM drug_era
GROUP BY drug_id
ORDER BY drug_id;
