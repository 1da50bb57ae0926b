-- Build the ACE inhibitor cohort with 30-day padding between exposures, and count its eras by year.
-- weight: 1
WITH cohort_rows AS (SELECT patient_id AS person_id, start_date, start_date + COALESCE(days_supply, 1) AS end_date FROM medications WHERE drug_id = 861),
cteEndDates AS (
  SELECT person_id, event_date - 30 AS end_date FROM (
    SELECT person_id, event_date, SUM(event_type) OVER (PARTITION BY person_id ORDER BY event_date, event_type ROWS UNBOUNDED PRECEDING) AS interval_status
    FROM (SELECT person_id, start_date AS event_date, -1 AS event_type FROM cohort_rows UNION ALL SELECT person_id, end_date + 30, 1 FROM cohort_rows) RAWDATA) e WHERE interval_status = 0),
cteEnds AS (SELECT c.person_id, c.start_date, MIN(e.end_date) AS end_date FROM cohort_rows c JOIN cteEndDates e ON c.person_id = e.person_id AND e.end_date >= c.start_date GROUP BY c.person_id, c.start_date),
final_cohort AS (SELECT person_id, MIN(start_date) AS start_date, end_date FROM cteEnds GROUP BY person_id, end_date)
SELECT EXTRACT(YEAR FROM start_date) AS yr, COUNT(*) AS cohort_entries, COUNT(DISTINCT person_id) AS cohort_subjects FROM final_cohort GROUP BY 1 ORDER BY 1;
