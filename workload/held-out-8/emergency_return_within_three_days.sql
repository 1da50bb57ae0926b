-- What share of emergency visits is followed by another within three days, by year?
-- weight: 1
WITH v AS (SELECT admit_date, LEAD(admit_date) OVER (PARTITION BY patient_id ORDER BY admit_date, encounter_id) AS next_date
  FROM encounters WHERE enc_type = 'ED')
SELECT EXTRACT(YEAR FROM admit_date) AS yr, COUNT(*) AS visits, SUM(CASE WHEN next_date - admit_date <= 3 THEN 1 ELSE 0 END) AS revisits
FROM v GROUP BY 1 ORDER BY 1;
