-- weight: 2
-- The 20 commonest transfers since 2021: an admission elsewhere within a day of leaving acute care.
SELECT a.hospital_id AS from_hospital, b.hospital_id AS to_hospital, COUNT(DISTINCT a.encounter_id) AS transfers
FROM encounters a
JOIN encounters b ON b.patient_id = a.patient_id AND b.hospital_id <> a.hospital_id
                 AND b.admit_date - (a.admit_date + COALESCE(a.length_of_stay, 0)) BETWEEN 0 AND 1
WHERE a.enc_type IN ('ED', 'IP') AND b.enc_type = 'IP' AND a.admit_date BETWEEN DATE '2021-01-01' AND DATE '2025-12-31'
  AND a.patient_id NOT IN (0, -1, 999999999)
GROUP BY 1, 2
ORDER BY transfers DESC, 1, 2
LIMIT 20;
