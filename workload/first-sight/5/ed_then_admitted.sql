-- At each hospital, how many 2024 ED visits were followed by an admission within a week?
SELECT ed.hospital_id, COUNT(DISTINCT ed.encounter_id) AS ed_visits,
       COUNT(DISTINCT CASE WHEN ip.patient_id IS NOT NULL THEN ed.encounter_id END) AS admitted_7d
FROM encounters ed
LEFT JOIN encounters ip ON ip.patient_id = ed.patient_id AND ip.enc_type = 'IP'
                       AND ip.admit_date BETWEEN ed.admit_date AND ed.admit_date + INTERVAL '7 days'
WHERE ed.enc_type = 'ED' AND ed.admit_date >= '2024-01-01' AND ed.admit_date < '2025-01-01'
GROUP BY ed.hospital_id
ORDER BY ed.hospital_id;
