-- How many patients and encounters did each hospital have in the year to June 2026?
-- weight: 2
SELECT hospital_id, COUNT(DISTINCT patient_id) AS active_patients, COUNT(*) AS encounters,
       ROUND(1.0 * COUNT(*) / COUNT(DISTINCT patient_id), 2) AS encounters_per_patient
FROM encounters
WHERE admit_date BETWEEN DATE '2025-07-01' AND DATE '2026-06-30'
GROUP BY hospital_id
ORDER BY active_patients DESC, hospital_id;
