-- Rows and distinct patients in each table after the last refresh.
-- weight: 1
SELECT 'patients' AS table_name, COUNT(*) AS n_rows, COUNT(DISTINCT patient_id) AS n_patients FROM patients
UNION ALL
SELECT 'encounters', COUNT(*), COUNT(DISTINCT patient_id) FROM encounters
UNION ALL
SELECT 'medications', COUNT(*), COUNT(DISTINCT patient_id) FROM medications
ORDER BY table_name;
