-- How many people had a fracture with a different code more than 90 days after another?
-- weight: 10
SELECT COUNT(DISTINCT f2.patient_id) FROM encounters f1 JOIN encounters f2 USING (patient_id, dx_group) WHERE dx_group = 505 AND f2.dx_code <> f1.dx_code AND f2.admit_date > f1.admit_date + 90;
