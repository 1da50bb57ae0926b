-- How long are delivery stays?
-- weight: 4
SELECT CASE WHEN length_of_stay > 10 THEN 11 ELSE length_of_stay END AS los, COUNT(*) AS frequency FROM encounters WHERE dx_group = 289 AND enc_type = 'IP' GROUP BY 1 ORDER BY 1 NULLS FIRST;
