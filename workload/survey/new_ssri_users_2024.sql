-- How many people had their first ever SSRI fill in 2024?
-- weight: 14
SELECT COUNT(*) FROM (
  SELECT patient_id FROM medications WHERE drug_id = 2567
  GROUP BY patient_id HAVING MIN(start_date) BETWEEN DATE '2024-01-01' AND DATE '2024-12-31') x;
