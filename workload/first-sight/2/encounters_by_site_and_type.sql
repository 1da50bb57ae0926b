-- How many encounters of each type did each hospital have in the last quarter of 2025?
-- weight: 5
SELECT hospital_id, COUNT(*) AS total,
       COUNT(*) FILTER (WHERE enc_type IN ('AV', 'TH')) AS outpatient,
       COUNT(*) FILTER (WHERE enc_type = 'ED') AS emergency,
       COUNT(*) FILTER (WHERE enc_type = 'OS') AS observation,
       COUNT(*) FILTER (WHERE enc_type = 'IP') AS inpatient
FROM encounters
WHERE admit_date >= DATE '2025-10-01' AND admit_date < DATE '2026-01-01'
GROUP BY hospital_id
ORDER BY hospital_id;
