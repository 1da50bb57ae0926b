-- By which route do people first qualify for kidney disease: an admission, or a second outpatient
-- code?
-- weight: 4
WITH q AS (SELECT patient_id, admit_date AS d, 'inpatient' AS route FROM encounters WHERE dx_group = 407 AND enc_type = 'IP'
  UNION ALL SELECT b.patient_id, b.admit_date, 'outpatient' FROM encounters a JOIN encounters b ON b.patient_id = a.patient_id AND b.admit_date >= a.admit_date + 90 WHERE a.dx_group = 407 AND b.dx_group = 407 AND a.enc_type = 'AV' AND b.enc_type = 'AV')
SELECT route, COUNT(*) AS n FROM (SELECT route, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY d, route) AS rn FROM q) t WHERE rn = 1 GROUP BY route ORDER BY route;
