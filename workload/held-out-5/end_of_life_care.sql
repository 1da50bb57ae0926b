-- weight: 2
-- Among people who died in 2020-2025, how many had emergency or inpatient care in their last 30 days?
WITH dead AS (
  SELECT patient_id, MIN(death_date) AS dod FROM patients
  WHERE death_date BETWEEN DATE '2020-01-01' AND DATE '2025-12-31' GROUP BY patient_id
)
SELECT EXTRACT(YEAR FROM d.dod) AS death_year, COUNT(DISTINCT d.patient_id) AS decedents,
       COUNT(DISTINCT CASE WHEN e.enc_type = 'ED' THEN d.patient_id END) AS with_ed,
       COUNT(DISTINCT CASE WHEN e.enc_type = 'IP' THEN d.patient_id END) AS with_admission
FROM dead d
LEFT JOIN encounters e ON e.patient_id = d.patient_id AND e.admit_date BETWEEN d.dod - 30 AND d.dod
GROUP BY 1
ORDER BY 1;
