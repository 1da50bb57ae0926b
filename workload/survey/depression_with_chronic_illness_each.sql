-- Among people with depression, how many have each of four physical illnesses?
-- weight: 11
SELECT b.dx_group, COUNT(DISTINCT b.patient_id) AS n FROM (SELECT DISTINCT patient_id FROM encounters WHERE dx_group = 412) a
JOIN encounters b ON b.patient_id = a.patient_id WHERE b.dx_group IN (309, 304, 196, 397) GROUP BY b.dx_group ORDER BY b.dx_group;
