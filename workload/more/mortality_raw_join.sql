SELECT COUNT(DISTINCT e.patient_id) FROM encounters e JOIN patients p ON p.patient_id = e.patient_id WHERE e.dx_group = 2 AND p.death_date - e.admit_date BETWEEN 0 AND 30
