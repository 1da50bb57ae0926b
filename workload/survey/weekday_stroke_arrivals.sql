-- How many emergency stroke visits came on a weekday, when research staff are in, at each hospital?
-- weight: 10
SELECT hospital_id, COUNT(*) AS arrivals FROM encounters WHERE dx_group = 510 AND enc_type = 'ED' AND EXTRACT(ISODOW FROM admit_date) < 6 AND admit_date >= '2022-01-01' GROUP BY hospital_id ORDER BY hospital_id;
