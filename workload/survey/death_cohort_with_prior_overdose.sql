-- How many people have a death with an overdose from 30 days before it to a day after?
-- weight: 10
SELECT COUNT(DISTINCT Q.person_id) FROM (SELECT d.patient_id AS person_id, d.death_date AS start_date, (d.death_date + 1 * INTERVAL '1 day') AS end_date FROM patients d WHERE d.death_date IS NOT NULL) Q
JOIN (SELECT co.patient_id AS person_id, co.admit_date AS start_date FROM encounters co WHERE co.dx_group IN (500, 501)) A ON A.person_id = Q.person_id AND A.start_date >= (Q.start_date + -30 * INTERVAL '1 day') AND A.start_date <= Q.end_date;
