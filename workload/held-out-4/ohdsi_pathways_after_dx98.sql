-- weight: 1
-- What are the 20 commonest sequences of the first three drugs after diagnosis 98?
WITH target AS (SELECT patient_id, MIN(admit_date) AS cohort_start FROM encounters WHERE dx_group = 98 GROUP BY 1),
firsts AS (
  SELECT m.patient_id, m.drug_id, MIN(m.start_date) AS dt
  FROM medications m JOIN target t ON t.patient_id = m.patient_id AND m.start_date >= t.cohort_start
  WHERE m.drug_id IN (861, 2098, 3335, 477, 1714, 2951) GROUP BY 1, 2),
seq AS (SELECT *, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY dt, drug_id) AS ordinal FROM firsts),
paths AS (
  SELECT patient_id, MAX(CASE WHEN ordinal = 1 THEN drug_id ELSE 0 END) AS d1, MAX(CASE WHEN ordinal = 2 THEN drug_id ELSE 0 END) AS d2,
         MAX(CASE WHEN ordinal = 3 THEN drug_id ELSE 0 END) AS d3 FROM seq GROUP BY patient_id)
SELECT d1, d2, d3, COUNT(*) AS persons FROM paths GROUP BY 1, 2, 3 ORDER BY persons DESC, d1, d2, d3 LIMIT 20;
