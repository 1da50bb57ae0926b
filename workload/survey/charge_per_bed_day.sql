-- What is the mean charge per bed day for sepsis, by year?
-- weight: 3
SELECT DATE_PART('year', admit_date) AS yr, COUNT(*) AS n, ROUND(AVG(charge / GREATEST(length_of_stay, 1)), 2) AS per_day
FROM encounters WHERE dx_group = 186 AND enc_type = 'IP' AND charge > 0 AND length_of_stay IS NOT NULL GROUP BY 1 ORDER BY 1;
