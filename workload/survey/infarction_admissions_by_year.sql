-- How many people were admitted with an infarction in each year?
-- weight: 16
SELECT DATE_PART('year', admit_date) AS yr, COUNT(DISTINCT patient_id) AS people FROM encounters WHERE dx_group = 299 AND enc_type = 'IP' GROUP BY 1 HAVING DATE_PART('year', MIN(admit_date)) BETWEEN 2011 AND 2025 ORDER BY 1;
