-- weight: 4
-- How many local residents have diagnosis 412 or 93 and an emergency visit since 2021?
SELECT COUNT(*) AS patient_num_count FROM (
  SELECT patient_id FROM (
    SELECT patient_id, 1 AS panel FROM encounters WHERE dx_group IN (412, 93)
    UNION ALL SELECT patient_id, 2 FROM encounters WHERE enc_type = 'ED' AND admit_date >= '2021-01-01'
    UNION ALL SELECT patient_id, 3 FROM patients WHERE zip3 BETWEEN 220 AND 240) panels
  GROUP BY patient_id HAVING COUNT(DISTINCT panel) = 3) dx;
