-- How many ACE inhibitor users stop, with no fill for 60 days after supply ends, within their first
-- half year?
-- weight: 3
WITH stops AS (SELECT a.patient_id, MIN(a.start_date + a.days_supply) AS stop FROM medications a WHERE a.drug_id = 861 AND a.days_supply IS NOT NULL AND NOT EXISTS (
  SELECT 1 FROM medications b WHERE b.patient_id = a.patient_id AND b.drug_id = 861 AND b.start_date > a.start_date AND b.start_date <= a.start_date + a.days_supply + 60) GROUP BY a.patient_id)
SELECT COUNT(*) AS users, COUNT(*) FILTER (WHERE stop - began < 183) AS stopped_early FROM (SELECT patient_id, MIN(start_date) AS began FROM medications WHERE drug_id = 861 GROUP BY 1) s LEFT JOIN stops USING (patient_id);
