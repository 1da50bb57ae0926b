-- weight: 6
-- How many patients did each hospital see in 2025?
SELECT hospital_id, COUNT(DISTINCT patient_id) AS n FROM encounters
WHERE admit_date >= DATE '2025-01-01' AND admit_date < DATE '2026-01-01' GROUP BY 1 ORDER BY 1;
