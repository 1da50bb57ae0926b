-- weight: 3
-- What were the bed days and median inpatient stay at each hospital in 2025?
SELECT hospital_id, COUNT(*) AS stays, SUM(length_of_stay) AS bed_days, PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY length_of_stay) AS median_los
FROM encounters
WHERE enc_type = 'IP' AND admit_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31'
GROUP BY 1 ORDER BY 1;
