-- How many people did each hospital see in each of the last five years?
-- weight: 15
SELECT hospital_id, DATE_PART('year', admit_date) AS yr, COUNT(DISTINCT patient_id) AS n FROM encounters
WHERE admit_date >= '2021-01-01' AND admit_date <= '2025-12-31' GROUP BY hospital_id, DATE_PART('year', admit_date) ORDER BY 1, 2;
