-- What is each hospital's 30-day readmission rate for 2025 discharges, counting readmissions anywhere in the network?
-- weight: 2
WITH stays AS (
  SELECT patient_id, hospital_id, encounter_id, admit_date + length_of_stay AS discharge_date
  FROM encounters WHERE enc_type = 'IP'
)
SELECT s.hospital_id, COUNT(DISTINCT s.encounter_id) AS discharges,
       COUNT(DISTINCT CASE WHEN r.encounter_id IS NOT NULL THEN s.encounter_id END) AS readmitted,
       ROUND(100.0 * COUNT(DISTINCT CASE WHEN r.encounter_id IS NOT NULL THEN s.encounter_id END) / COUNT(DISTINCT s.encounter_id), 1) AS rate_pct
FROM stays s
LEFT JOIN encounters r ON r.patient_id = s.patient_id AND r.enc_type = 'IP' AND r.admit_date > s.discharge_date AND r.admit_date <= s.discharge_date + 30
WHERE s.discharge_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31'
GROUP BY s.hospital_id ORDER BY s.hospital_id;
