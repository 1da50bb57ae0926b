-- How much care of each type did decedents use in their last 180 days?
-- weight: 1
WITH d AS (SELECT patient_id, MIN(death_date) AS died FROM patients WHERE death_date >= DATE '2018-01-01' GROUP BY patient_id)
SELECT e.enc_type, COUNT(DISTINCT d.patient_id) AS decedents, COUNT(*) AS encounters, SUM(e.charge) AS charges
FROM d JOIN encounters e ON e.patient_id = d.patient_id AND e.admit_date BETWEEN d.died - INTERVAL '180 days' AND d.died
GROUP BY e.enc_type ORDER BY e.enc_type;
