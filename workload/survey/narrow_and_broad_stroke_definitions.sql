-- How many people have a stroke under the narrow and the broad definitions?
-- weight: 11
SELECT n.narrow, b.broad, b.broad - n.narrow AS difference
FROM (SELECT COUNT(DISTINCT patient_id) AS narrow FROM encounters WHERE dx_code IN ('Y300', 'Y301') AND enc_type = 'IP') n,
     (SELECT COUNT(DISTINCT patient_id) AS broad FROM encounters WHERE dx_group BETWEEN 509 AND 512) b;
