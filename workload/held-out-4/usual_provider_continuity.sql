-- weight: 1
-- How many patients with four clinic visits in 2024 had at least half with one provider?
WITH pp AS (
  SELECT patient_id, provider_id, COUNT(*) AS n FROM encounters
  WHERE enc_type = 'AV' AND provider_id IS NOT NULL AND admit_date BETWEEN '2024-01-01' AND '2024-12-31' GROUP BY 1, 2),
p AS (SELECT patient_id, MAX(n) AS usual, SUM(n) AS total FROM pp GROUP BY 1)
SELECT COUNT(*) AS pts, COUNT(*) FILTER (WHERE 2 * usual >= total) AS continuous FROM p WHERE total >= 4;
