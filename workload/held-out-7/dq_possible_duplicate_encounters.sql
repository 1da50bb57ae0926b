-- Possible duplicates: same patient, hospital, day, setting and diagnosis group, by setting.
-- weight: 1
SELECT enc_type, COUNT(*) AS duplicate_sets, SUM(n - 1) AS surplus_rows
FROM (
  SELECT patient_id, hospital_id, admit_date, enc_type, dx_group, COUNT(*) AS n
  FROM encounters
  GROUP BY patient_id, hospital_id, admit_date, enc_type, dx_group
  HAVING COUNT(*) > 1
) d
GROUP BY enc_type
ORDER BY enc_type;
