-- weight: 1
-- The commonest sequences of up to three drugs after a first group 309 diagnosis.
WITH target AS (
  SELECT patient_id, MIN(admit_date) AS index_date FROM encounters WHERE dx_group = 309
  GROUP BY patient_id HAVING MIN(admit_date) BETWEEN DATE '2013-01-01' AND DATE '2022-12-31'
), events AS (
  SELECT t.patient_id, d.drug_id, MIN(d.start_date) AS first_date
  FROM target t JOIN medications d ON d.patient_id = t.patient_id AND d.start_date BETWEEN t.index_date AND t.index_date + 1095
  WHERE d.drug_id IN (3335, 477, 861, 2098, 1714, 2951, 93, 1330)
    AND EXISTS (SELECT 1 FROM encounters v WHERE v.patient_id = t.patient_id AND v.admit_date >= t.index_date + 1095)
  GROUP BY t.patient_id, d.drug_id
), steps AS (
  SELECT patient_id, drug_id, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY first_date, drug_id) AS ordinal FROM events
), paths AS (
  SELECT patient_id, MAX(CASE WHEN ordinal = 1 THEN drug_id END) AS step_1,
         MAX(CASE WHEN ordinal = 2 THEN drug_id END) AS step_2, MAX(CASE WHEN ordinal = 3 THEN drug_id END) AS step_3
  FROM steps GROUP BY patient_id
)
SELECT step_1, step_2, step_3, COUNT(*) AS count_value
FROM paths
GROUP BY step_1, step_2, step_3
ORDER BY count_value DESC, step_1, step_2 NULLS FIRST, step_3 NULLS FIRST
LIMIT 50;
