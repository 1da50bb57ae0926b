SELECT EXTRACT(YEAR FROM admit_date) y, EXTRACT(QUARTER FROM admit_date) q, COUNT(DISTINCT patient_id) FROM encounters WHERE enc_type = 'TH' GROUP BY 1, 2 ORDER BY 1, 2
