-- How many people's last kidney disease code is higher than their first?
-- weight: 3
WITH k AS (SELECT patient_id, dx_code, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY admit_date, dx_code) AS up, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY admit_date DESC, dx_code DESC) AS down
           FROM encounters WHERE dx_code IN ('T380', 'T381', 'T383', 'T384', 'T385'))
SELECT f.dx_code AS first_code, COUNT(*) AS n, COUNT(*) FILTER (WHERE l.dx_code > f.dx_code) AS progressed FROM k f JOIN k l ON l.patient_id = f.patient_id AND l.down = 1 WHERE f.up = 1 GROUP BY f.dx_code ORDER BY 1;
