-- Share of ED visits followed by another ED visit within three days, by year.
-- weight: 1
WITH ed AS (
  SELECT admit_date,
         LEAD(admit_date) OVER (PARTITION BY patient_id ORDER BY admit_date, encounter_id) AS next_visit
  FROM encounters WHERE enc_type = 'ED'
)
SELECT EXTRACT(YEAR FROM admit_date) AS yr, COUNT(*) AS ed_visits,
       SUM(CASE WHEN next_visit - admit_date <= 3 THEN 1 ELSE 0 END) AS returns_72h
FROM ed
GROUP BY 1
ORDER BY 1;
