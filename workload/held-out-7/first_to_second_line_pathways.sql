-- Treatment pathways: first and second drug used among drugs 7, 14, 21 and 28.
-- weight: 1
WITH firsts AS (
  SELECT patient_id, drug_id, MIN(start_date) AS started
  FROM medications WHERE drug_id IN (7, 14, 21, 28)
  GROUP BY patient_id, drug_id
), seq AS (
  SELECT patient_id, drug_id, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY started, drug_id) AS line_no
  FROM firsts
)
SELECT a.drug_id AS first_line, COALESCE(b.drug_id, 0) AS second_line, COUNT(*) AS patients
FROM seq a
LEFT JOIN seq b ON b.patient_id = a.patient_id AND b.line_no = 2
WHERE a.line_no = 1
GROUP BY 1, 2
ORDER BY 1, 2;
