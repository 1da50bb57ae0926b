-- How many visits are dated after the death that the same hospital recorded?
-- weight: 3
SELECT e.hospital_id, COUNT(*) AS num_violated_rows
FROM encounters e JOIN patients p ON e.patient_id = p.patient_id AND e.hospital_id = p.hospital_id
WHERE e.admit_date > p.death_date + 1 GROUP BY e.hospital_id ORDER BY 1;
