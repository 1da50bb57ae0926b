SELECT year(admit_date) y, count() n FROM (SELECT patient_id, admit_date FROM encounters WHERE dx_group = 2 QUALIFY row_number() OVER (PARTITION BY patient_id ORDER BY admit_date) = 1) GROUP BY ALL ORDER BY 1
-- In PostgreSQL: SELECT extract(year FROM d), count(*) FROM (SELECT min(admit_date) d FROM encounters WHERE dx_group = 2 GROUP BY patient_id) t GROUP BY 1 ORDER BY 1
