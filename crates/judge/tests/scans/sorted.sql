-- mortality: death within 30 days of a stay
SELECT e.hospital_id, COUNT(*), COUNT(*) FILTER (WHERE EXISTS (
    SELECT 1 FROM patients p WHERE p.patient_id = e.patient_id AND p.death_date BETWEEN e.admit_date AND e.admit_date + 30))
FROM encounters e WHERE e.enc_type = 'IP' GROUP BY 1;

-- refill_gap: more than the date is moved, and the tie-breaker has many values
SELECT COUNT(DISTINCT patient_id) FROM (
    SELECT patient_id, start_date - LAG(start_date + days_supply) OVER (PARTITION BY patient_id ORDER BY start_date, days_supply) AS gap
    FROM medications) t WHERE gap > 30;
