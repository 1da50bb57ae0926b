-- How many people filled both antiseizure drugs in the same calendar month?
-- weight: 10
SELECT COUNT(DISTINCT patient_id) FROM (SELECT patient_id, DATE_TRUNC('month', start_date) AS m FROM medications WHERE drug_id = 3590
  INTERSECT SELECT patient_id, DATE_TRUNC('month', start_date) FROM medications WHERE drug_id = 732) t;
