-- weight: 2
-- How many emergency visits for diagnosis 520 or 201 had outpatient follow-up in 7 and 30 days?
WITH v AS (
  SELECT e.patient_id, e.admit_date, MIN(f.admit_date - e.admit_date) AS wait_days
  FROM encounters e LEFT JOIN encounters f ON f.patient_id = e.patient_id AND f.enc_type IN ('AV', 'TH')
   AND f.admit_date BETWEEN e.admit_date + 1 AND e.admit_date + 30
  WHERE e.enc_type = 'ED' AND e.dx_group IN (520, 201) AND e.admit_date BETWEEN '2022-01-01' AND '2025-12-01'
  GROUP BY e.patient_id, e.admit_date)
SELECT COUNT(*) AS visits, COUNT(CASE WHEN wait_days <= 7 THEN 1 END) AS in_7, COUNT(wait_days) AS in_30 FROM v;
