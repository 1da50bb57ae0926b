-- Which 15 diagnosis groups account for the most inpatient charges since 2023?
-- weight: 1
SELECT dx_group, COUNT(*) AS stays, SUM(length_of_stay) AS bed_days, SUM(charge) AS total_charges, ROUND(AVG(charge), 0) AS mean_charge
FROM encounters WHERE enc_type = 'IP' AND charge > 0 AND admit_date >= DATE '2023-01-01'
GROUP BY dx_group HAVING COUNT(*) >= 11 ORDER BY total_charges DESC, dx_group LIMIT 15;
