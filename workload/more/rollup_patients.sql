SELECT hospital_id, enc_type, COUNT(DISTINCT patient_id) FROM encounters WHERE dx_group = 2 GROUP BY ROLLUP (hospital_id, enc_type) ORDER BY 1 NULLS LAST, 2 NULLS LAST
