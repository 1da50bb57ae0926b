-- Which pairs of chronic conditions occur together most?
-- weight: 3
WITH c AS (SELECT DISTINCT patient_id, dx_group FROM encounters WHERE dx_group IN (98, 309, 520, 201, 412, 304, 515, 196, 407))
SELECT a.dx_group AS dx_a, b.dx_group AS dx_b, COUNT(*) AS people FROM c a JOIN c b ON a.patient_id = b.patient_id AND a.dx_group < b.dx_group
GROUP BY 1, 2 ORDER BY people DESC, 1, 2;
