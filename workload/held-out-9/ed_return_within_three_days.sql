-- How often is an emergency visit followed by another within three days, and how often at a different hospital, by year?
-- weight: 1
WITH ed AS (
  SELECT admit_date, hospital_id, LEAD(admit_date) OVER w AS next_date, LEAD(hospital_id) OVER w AS next_hospital
  FROM encounters WHERE enc_type = 'ED'
  WINDOW w AS (PARTITION BY patient_id ORDER BY admit_date, encounter_id)
)
SELECT EXTRACT(YEAR FROM admit_date) AS yr, COUNT(*) AS visits,
       SUM(CASE WHEN next_date - admit_date <= 3 THEN 1 ELSE 0 END) AS returned,
       SUM(CASE WHEN next_date - admit_date <= 3 AND next_hospital <> hospital_id THEN 1 ELSE 0 END) AS returned_elsewhere
FROM ed GROUP BY 1 ORDER BY 1;
