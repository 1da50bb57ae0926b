-- What share of admissions each year is of people already known to have diabetes?
-- weight: 3
SELECT EXTRACT(YEAR FROM admit_date) AS yr, COUNT(*) AS stays, SUM(known) AS with_diabetes FROM (
  SELECT admit_date, enc_type, MAX(CASE WHEN dx_group = 309 THEN 1 ELSE 0 END) OVER (PARTITION BY patient_id ORDER BY admit_date) AS known FROM encounters) t WHERE enc_type = 'IP' GROUP BY 1 ORDER BY 1;
