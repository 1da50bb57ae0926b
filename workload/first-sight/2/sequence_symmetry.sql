-- For three index drugs, which common diagnoses first appear more often in the year after starting than in the year before?
-- weight: 1
WITH rx AS (
  SELECT patient_id, drug_id, MIN(start_date) AS rx_date
  FROM medications WHERE drug_id IN (861, 3335, 1714) GROUP BY patient_id, drug_id
), dx AS (
  SELECT patient_id, dx_group, MIN(admit_date) AS dx_date
  FROM encounters WHERE dx_group IN (201, 412, 93, 304, 515, 196) GROUP BY patient_id, dx_group
), entry AS (
  SELECT patient_id, MIN(admit_date) AS entered FROM encounters GROUP BY patient_id
), pairs AS (
  SELECT rx.drug_id, dx.dx_group,
         SUM(CASE WHEN dx_date > rx_date THEN 1 ELSE 0 END) AS dx_after,
         SUM(CASE WHEN dx_date < rx_date THEN 1 ELSE 0 END) AS dx_before
  FROM rx
  JOIN dx ON dx.patient_id = rx.patient_id
  JOIN entry ON entry.patient_id = rx.patient_id
  WHERE ABS(dx_date - rx_date) BETWEEN 7 AND 365 AND rx_date >= entered + 180 AND rx_date <= DATE '2024-12-31'
  GROUP BY rx.drug_id, dx.dx_group
)
SELECT drug_id, dx_group, dx_before, dx_after, ROUND(1.0 * dx_after / NULLIF(dx_before, 0), 2) AS sequence_ratio
FROM pairs
WHERE dx_before + dx_after >= 3
ORDER BY drug_id, dx_group;
