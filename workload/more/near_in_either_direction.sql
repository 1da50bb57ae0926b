SELECT COUNT(DISTINCT e.patient_id) FROM encounters e JOIN medications m USING (patient_id) WHERE e.dx_group = 2 AND m.drug_id = 14 AND abs(datediff('day', e.admit_date, m.start_date)) <= 14
-- In PostgreSQL: SELECT COUNT(DISTINCT e.patient_id) FROM encounters e JOIN medications m USING (patient_id) WHERE e.dx_group = 2 AND m.drug_id = 14 AND abs(m.start_date - e.admit_date) <= 14
