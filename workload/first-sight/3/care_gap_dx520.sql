-- Among living patients with group 520 in 2023-2024, who had no outpatient visit in 2025, by their latest hospital?
-- weight: 2
WITH latest AS (
    SELECT DISTINCT ON (patient_id) patient_id, hospital_id
    FROM encounters
    WHERE dx_group = 520 AND admit_date BETWEEN DATE '2023-01-01' AND DATE '2024-12-31'
    ORDER BY patient_id, admit_date DESC, hospital_id
), seen AS (
    SELECT DISTINCT patient_id FROM encounters
    WHERE enc_type IN ('AV', 'TH') AND admit_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31'
)
SELECT l.hospital_id, COUNT(*) AS due, COUNT(*) - COUNT(s.patient_id) AS overdue,
       ROUND(100.0 * (COUNT(*) - COUNT(s.patient_id)) / COUNT(*), 1) AS pct_overdue
FROM latest l LEFT JOIN seen s ON s.patient_id = l.patient_id
WHERE NOT EXISTS (SELECT 1 FROM patients p WHERE p.patient_id = l.patient_id AND p.death_date IS NOT NULL)
GROUP BY l.hospital_id
ORDER BY l.hospital_id;
