-- How many infarction admissions have data from half a year before to three months after?
-- weight: 11
WITH span AS (SELECT patient_id, MIN(d) AS lo, MAX(d) AS hi FROM (SELECT patient_id, admit_date AS d FROM encounters UNION ALL SELECT patient_id, start_date FROM medications) x GROUP BY patient_id)
SELECT COUNT(*) AS events, COUNT(DISTINCT e.patient_id) AS persons FROM encounters e JOIN span s ON s.patient_id = e.patient_id AND e.admit_date BETWEEN s.lo + 180 AND s.hi - 90 WHERE e.dx_group = 299 AND e.enc_type = 'IP';
