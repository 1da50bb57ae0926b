-- What share of emergency visits is followed by another within three days, by year?
-- weight: 4
WITH v AS (SELECT admit_date, LEAD(admit_date) OVER (PARTITION BY patient_id ORDER BY admit_date, encounter_id) AS next_date FROM encounters WHERE enc_type = 'ED')
SELECT EXTRACT(YEAR FROM admit_date) AS yr, COUNT(*) AS visits, COUNT(*) FILTER (WHERE next_date - admit_date <= 3) AS returned FROM v GROUP BY 1 ORDER BY 1;
