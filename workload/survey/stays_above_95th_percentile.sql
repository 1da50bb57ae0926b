-- How many of each hospital's stays cost more than the network's 95th percentile?
-- weight: 3
SELECT hospital_id, COUNT(*) AS outliers FROM encounters
WHERE enc_type = 'IP' AND charge > (SELECT PERCENTILE_DISC(0.95) WITHIN GROUP (ORDER BY charge) FROM encounters WHERE enc_type = 'IP') GROUP BY hospital_id ORDER BY hospital_id;
