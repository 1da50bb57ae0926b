-- How many deliveries had an ACE inhibitor or a statin filled in the nine months before?
-- weight: 10
SELECT COUNT(*) AS exposed_deliveries FROM (
  SELECT DISTINCT e.patient_id, e.admit_date FROM encounters e JOIN medications m ON e.patient_id = m.patient_id
  WHERE e.dx_group = 289 AND m.drug_id IN (861, 1714, 2951) AND m.start_date >= e.admit_date - INTERVAL '9 months' AND m.start_date < e.admit_date) x;
