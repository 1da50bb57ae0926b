-- How many people who died with cancer used acute care in their last 30 days?
-- weight: 3
WITH dead AS (SELECT patient_id, MAX(death_date) AS dod FROM patients WHERE death_date IS NOT NULL
              AND patient_id IN (SELECT patient_id FROM encounters WHERE dx_group BETWEEN 390 AND 399) GROUP BY patient_id)
SELECT COUNT(DISTINCT d.patient_id) AS decedents, COUNT(DISTINCT e.patient_id) FILTER (WHERE e.enc_type = 'ED') AS ed, COUNT(DISTINCT e.patient_id) FILTER (WHERE e.enc_type = 'IP') AS admitted
FROM dead d LEFT JOIN encounters e ON e.patient_id = d.patient_id AND e.admit_date BETWEEN d.dod - 30 AND d.dod;
