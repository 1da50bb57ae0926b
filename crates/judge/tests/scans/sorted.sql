-- mortality: death within 30 days of a stay
SELECT e.hospital_id, COUNT(*), COUNT(*) FILTER (WHERE EXISTS (
    SELECT 1 FROM patients p WHERE p.patient_id = e.patient_id AND p.death_date BETWEEN e.admit_date AND e.admit_date + 30))
FROM encounters e WHERE e.enc_type = 'IP' GROUP BY 1;

-- the neighbour's value matters within a day, and the tie-breaker has many values
SELECT COUNT(*) FROM (
    SELECT start_date - LAG(start_date + days_supply) OVER (PARTITION BY patient_id ORDER BY start_date, days_supply) AS gap
    FROM medications) t WHERE gap > -20;
