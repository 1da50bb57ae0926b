-- Which hospitals have a higher emergency share of visits than the network?
-- weight: 3
SELECT hospital_id, ROUND(AVG(CASE WHEN enc_type = 'ED' THEN 1.0 ELSE 0 END), 4) AS ed_share FROM encounters GROUP BY hospital_id
HAVING AVG(CASE WHEN enc_type = 'ED' THEN 1.0 ELSE 0 END) > (SELECT AVG(CASE WHEN enc_type = 'ED' THEN 1.0 ELSE 0 END) FROM encounters) ORDER BY hospital_id;
