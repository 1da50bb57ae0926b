-- How many people developed heart failure after starting a breast cancer drug, having had none
-- before?
-- weight: 10
SELECT COUNT(*) FROM (
  SELECT t.patient_id FROM (SELECT patient_id, MIN(start_date) AS t0 FROM medications WHERE drug_id IN (2822, 4059) GROUP BY 1) t
  JOIN encounters e ON e.patient_id = t.patient_id AND e.dx_group = 304 GROUP BY t.patient_id, t.t0 HAVING MIN(e.admit_date) > t.t0) x;
