-- How many rows of each table are dated before birth?
-- weight: 3
SELECT 'encounters' AS cdm_table, COUNT(*) AS num_violated_rows FROM encounters c JOIN patients p ON c.patient_id = p.patient_id AND c.hospital_id = p.hospital_id WHERE EXTRACT(YEAR FROM c.admit_date) < p.birth_year
UNION ALL SELECT 'medications', COUNT(*) FROM medications c JOIN patients p ON c.patient_id = p.patient_id AND c.hospital_id = p.hospital_id WHERE EXTRACT(YEAR FROM c.start_date) < p.birth_year
UNION ALL SELECT 'patients', COUNT(*) FROM patients WHERE EXTRACT(YEAR FROM death_date) < birth_year;
