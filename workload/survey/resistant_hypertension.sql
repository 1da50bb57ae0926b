-- How many people with hypertension filled two or more classes of pressure drug in one quarter?
-- weight: 3
SELECT COUNT(DISTINCT patient_id) FROM (
  SELECT patient_id, DATE_TRUNC('quarter', start_date) AS q FROM medications
  WHERE drug_id IN (861, 2652, 2098, 3420, 562) AND patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 98)
  GROUP BY 1, 2
  HAVING COUNT(DISTINCT CASE WHEN drug_id IN (861, 2652) THEN 'RAS' WHEN drug_id = 2098 THEN 'CCB' WHEN drug_id = 3420 THEN 'diuretic' ELSE 'beta' END) >= 2) t;
