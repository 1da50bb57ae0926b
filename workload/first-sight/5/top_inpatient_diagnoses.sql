-- Which 15 diagnosis groups led to the most admissions in 2024?
SELECT dx_group, COUNT(*) AS admissions, SUM(length_of_stay) AS bed_days, ROUND(AVG(charge), 2) AS mean_charge
FROM encounters
WHERE enc_type = 'IP' AND EXTRACT(YEAR FROM admit_date) = 2024
GROUP BY dx_group
ORDER BY admissions DESC, dx_group
LIMIT 15;
