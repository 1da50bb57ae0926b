-- Which pairs of hospitals most often see an acute visit followed by admission elsewhere within a day of discharge?
-- weight: 2
SELECT a.hospital_id AS from_hospital, b.hospital_id AS to_hospital,
       COUNT(DISTINCT a.encounter_id) AS transfers, COUNT(DISTINCT a.patient_id) AS patients
FROM encounters a
JOIN encounters b ON b.patient_id = a.patient_id AND b.hospital_id <> a.hospital_id
WHERE a.enc_type IN ('ED', 'IP') AND b.enc_type = 'IP'
  AND b.admit_date - (a.admit_date + COALESCE(a.length_of_stay, 0)) BETWEEN 0 AND 1
  AND a.admit_date >= DATE '2020-01-01'
  AND a.patient_id NOT IN (0, -1, 999999999)
GROUP BY a.hospital_id, b.hospital_id
ORDER BY transfers DESC, from_hospital, to_hospital
LIMIT 20;
