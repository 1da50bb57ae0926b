-- mortality: death within 30 days of a stay
SELECT e.hospital_id, COUNT(*), COUNT(*) FILTER (WHERE EXISTS (
    SELECT 1 FROM patients p WHERE p.patient_id = e.patient_id AND p.death_date BETWEEN e.admit_date AND e.admit_date + 30))
FROM encounters e WHERE e.enc_type = 'IP' GROUP BY 1;

-- the neighbour's value matters within a day, and the tie-breaker has many values
SELECT COUNT(*) FROM (
    SELECT start_date - LAG(start_date + days_supply) OVER (PARTITION BY patient_id ORDER BY start_date, days_supply) AS gap
    FROM medications) t WHERE gap > -20;
-- A division must not fail in a row that its own table's conditions drop.
SELECT COUNT(*) FROM encounters e WHERE e.length_of_stay > 0 AND EXISTS (SELECT 1 FROM patients p WHERE p.patient_id = e.patient_id AND 1000 / e.length_of_stay < p.zip3);
SELECT COUNT(DISTINCT p.patient_id) FROM patients p JOIN encounters e ON e.patient_id = p.patient_id WHERE e.length_of_stay > 0 AND p.zip3 > 0 AND 1000 / e.length_of_stay < 100000 / p.zip3;
SELECT COUNT(*) FROM patients p JOIN (SELECT * FROM encounters WHERE hospital_id IN (1)) e ON e.patient_id = p.patient_id AND 1 / (e.hospital_id + e.encounter_id % 2 - ABS(e.encounter_id) % 2 - 2) < p.zip3;
