-- Which 25 pairs of hospitals have shared the most patients since 2024?
-- weight: 1
WITH seen AS (
    SELECT DISTINCT patient_id, hospital_id FROM encounters WHERE admit_date >= DATE '2024-01-01'
)
SELECT a.hospital_id AS site_a, b.hospital_id AS site_b, COUNT(*) AS shared_patients
FROM seen a JOIN seen b ON b.patient_id = a.patient_id AND a.hospital_id < b.hospital_id
GROUP BY a.hospital_id, b.hospital_id
ORDER BY shared_patients DESC, site_a, site_b
LIMIT 25;
