SELECT COUNT(DISTINCT e.patient_id) FROM encounters e, patients p WHERE p.patient_id = e.patient_id AND e.dx_group IN (2, 3) AND EXTRACT(YEAR FROM e.admit_date) - p.birth_year BETWEEN 18 AND 64
