-- How many people started insulin at least a year after starting metformin?
-- weight: 10
SELECT COUNT(*) FROM (SELECT patient_id FROM medications WHERE drug_id IN (3335, 477) GROUP BY patient_id
  HAVING MIN(start_date) FILTER (WHERE drug_id = 477) >= MIN(start_date) FILTER (WHERE drug_id = 3335) + INTERVAL '1 year') s;
