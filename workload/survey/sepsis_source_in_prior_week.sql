-- Which infection was coded in the week before a sepsis admission?
-- weight: 3
SELECT source, COUNT(*) AS stays FROM (SELECT CASE
  WHEN EXISTS (SELECT 1 FROM encounters x WHERE x.patient_id = s.patient_id AND x.dx_group = 88 AND s.admit_date - x.admit_date BETWEEN 0 AND 7) THEN 'lung'
  WHEN EXISTS (SELECT 1 FROM encounters x WHERE x.patient_id = s.patient_id AND x.dx_group = 191 AND s.admit_date - x.admit_date BETWEEN 0 AND 7) THEN 'urine' ELSE 'unknown' END AS source
  FROM encounters s WHERE s.dx_group = 186 AND s.enc_type = 'IP') t GROUP BY source ORDER BY source;
