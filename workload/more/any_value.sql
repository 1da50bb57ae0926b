SELECT count(*) FROM (SELECT patient_id, any_value(patient_id) p, bool_and(sex = 'F') f FROM patients GROUP BY 1) t WHERE f
-- In PostgreSQL: SELECT count(*) FROM (SELECT patient_id, min(patient_id) p, bool_and(sex = 'F') f FROM patients GROUP BY 1) t WHERE f
