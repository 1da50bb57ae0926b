-- From which areas do each hospital's inpatients come?
-- weight: 1
SELECT p.zip3, e.hospital_id, COUNT(*) AS discharges, SUM(e.length_of_stay) AS patient_days
FROM encounters e JOIN patients p ON p.patient_id = e.patient_id AND p.hospital_id = e.hospital_id
WHERE e.enc_type = 'IP' AND e.admit_date >= '2026-01-01' GROUP BY p.zip3, e.hospital_id ORDER BY discharges DESC, p.zip3, e.hospital_id LIMIT 100;
