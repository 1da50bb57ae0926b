-- mortality: death within 30 days of a stay
SELECT e.hospital_id, COUNT(*), COUNT(*) FILTER (WHERE EXISTS (
    SELECT 1 FROM patients p WHERE p.patient_id = e.patient_id AND p.death_date BETWEEN e.admit_date AND e.admit_date + 30))
FROM encounters e WHERE e.enc_type = 'IP' GROUP BY 1;
