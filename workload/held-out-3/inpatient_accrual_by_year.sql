-- weight: 7
-- How many patients were admitted with diagnosis 98 in each year from 2018 to 2025?
SELECT CAST(EXTRACT(YEAR FROM admit_date) AS INTEGER) AS yr, COUNT(DISTINCT patient_id) AS n_patients, COUNT(*) AS stays
FROM encounters
WHERE enc_type = 'IP' AND dx_group = 98 AND admit_date >= DATE '2018-01-01' AND admit_date < DATE '2026-01-01'
GROUP BY 1 ORDER BY 1;
