-- How many people had a telehealth visit within 14 days of a discharge, by discharging hospital?
-- weight: 10
WITH dc AS (SELECT patient_id, hospital_id, admit_date + length_of_stay * INTERVAL '1 day' AS discharged FROM encounters WHERE enc_type = 'IP' AND admit_date >= '2020-03-01')
SELECT dc.hospital_id, COUNT(DISTINCT dc.patient_id) AS n FROM dc JOIN encounters t ON t.patient_id = dc.patient_id AND t.enc_type = 'TH' AND t.admit_date > dc.discharged AND t.admit_date <= dc.discharged + INTERVAL '2 weeks'
GROUP BY dc.hospital_id ORDER BY 1;
