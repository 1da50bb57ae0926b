-- How many people had hypertension, then kidney disease, then heart failure?
-- weight: 10
SELECT COUNT(DISTINCT a.patient_id) FROM encounters a
JOIN encounters b ON b.patient_id = a.patient_id AND b.admit_date > a.admit_date
JOIN encounters c ON c.patient_id = b.patient_id AND c.admit_date > b.admit_date
WHERE a.dx_group = 98 AND b.dx_group = 407 AND c.dx_group = 304;
