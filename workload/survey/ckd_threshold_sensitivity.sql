-- How many people have kidney disease if we ask for one, two or three coded days?
-- weight: 11
SELECT SUM(CASE WHEN days >= 1 THEN 1 END) AS one_plus, SUM(CASE WHEN days >= 2 THEN 1 END) AS two_plus, SUM(CASE WHEN days >= 3 THEN 1 END) AS three_plus
FROM (SELECT patient_id, COUNT(DISTINCT admit_date) AS days FROM encounters WHERE dx_group = 407 GROUP BY patient_id) c;
