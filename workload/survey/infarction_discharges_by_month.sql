-- How many people were discharged after an infarction in each month of 2024?
-- weight: 10
SELECT EXTRACT(MONTH FROM admit_date + length_of_stay) AS discharge_month, COUNT(DISTINCT patient_id) AS n FROM encounters
WHERE dx_group = 299 AND enc_type = 'IP' AND EXTRACT(YEAR FROM admit_date + length_of_stay) = 2024 GROUP BY 1 ORDER BY 1;
