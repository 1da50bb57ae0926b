-- Visits, people, admissions, bed days and charges for each hospital in 2025.
-- weight: 5
SELECT hospital_id, COUNT(*) AS visits, COUNT(DISTINCT patient_id) AS people, COUNT(*) FILTER (WHERE enc_type = 'IP') AS admissions,
       SUM(length_of_stay) FILTER (WHERE enc_type = 'IP') AS bed_days, ROUND(COALESCE(SUM(charge), 0) / 1e6, 2) AS millions
FROM encounters WHERE admit_date >= DATE '2025-01-01' AND admit_date < DATE '2025-01-01' + INTERVAL '1 year' GROUP BY hospital_id ORDER BY hospital_id;
