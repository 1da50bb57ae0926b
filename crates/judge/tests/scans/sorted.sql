-- mortality: death within 30 days of a stay
SELECT e.hospital_id, COUNT(*), COUNT(*) FILTER (WHERE EXISTS (
    SELECT 1 FROM patients p WHERE p.patient_id = e.patient_id AND p.death_date BETWEEN e.admit_date AND e.admit_date + 30))
FROM encounters e WHERE e.enc_type = 'IP' GROUP BY 1;

-- two_stays_counted
SELECT COUNT(*) FROM (
    SELECT a.patient_id FROM encounters a JOIN encounters b ON b.patient_id = a.patient_id AND b.admit_date BETWEEN a.admit_date + 1 AND a.admit_date + 365
    WHERE a.dx_group = 3 AND b.enc_type = 'IP' GROUP BY a.patient_id, a.admit_date HAVING COUNT(DISTINCT b.admit_date) >= 2) t;
