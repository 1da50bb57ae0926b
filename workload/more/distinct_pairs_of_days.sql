SELECT count(*) FROM (SELECT DISTINCT e.patient_id, e.admit_date, m.start_date FROM encounters e JOIN medications m USING (patient_id) WHERE e.dx_group = 2 AND m.start_date > e.admit_date) t
