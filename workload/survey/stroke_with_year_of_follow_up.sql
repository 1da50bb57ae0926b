-- How many people with a stroke have a visit at least a year after the first one?
-- weight: 12
SELECT COUNT(*) FROM (
  SELECT patient_id FROM encounters GROUP BY patient_id
  HAVING MAX(admit_date) >= MIN(CASE WHEN dx_group = 510 THEN admit_date END) + 365) t;
