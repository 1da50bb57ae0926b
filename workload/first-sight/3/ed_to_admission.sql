-- What share of 2024-2025 ED visits led to admission or observation within a day, by sex?
-- weight: 2
SELECT p.sex, COUNT(*) AS ed_visits, SUM(v.admitted) AS admitted, ROUND(100.0 * SUM(v.admitted) / COUNT(*), 2) AS pct
FROM (
    SELECT ed.patient_id, ed.hospital_id, ed.encounter_id, MAX(CASE WHEN ip.patient_id IS NULL THEN 0 ELSE 1 END) AS admitted
    FROM encounters ed
    LEFT JOIN encounters ip ON ip.patient_id = ed.patient_id AND ip.enc_type IN ('IP', 'OS')
                           AND ip.admit_date BETWEEN ed.admit_date AND ed.admit_date + 1
    WHERE ed.enc_type = 'ED' AND ed.admit_date BETWEEN DATE '2024-01-01' AND DATE '2025-12-31'
    GROUP BY ed.patient_id, ed.hospital_id, ed.encounter_id
) v
JOIN (SELECT patient_id, MIN(sex) AS sex FROM patients GROUP BY patient_id) p ON p.patient_id = v.patient_id
GROUP BY p.sex
ORDER BY p.sex;
