-- How closely do charges follow length of stay at each hospital?
-- weight: 3
SELECT hospital_id, COUNT(*) AS n, ROUND(CORR(charge, length_of_stay)::numeric, 3) AS r, ROUND(REGR_SLOPE(charge, length_of_stay)::numeric, 0) AS per_day
FROM encounters WHERE enc_type = 'IP' AND length_of_stay <= 60 AND charge BETWEEN 1 AND 2000000 GROUP BY hospital_id ORDER BY hospital_id;
