SELECT substr(dx_code, 1, 1) chapter, COUNT(DISTINCT patient_id) FROM encounters WHERE dx_code BETWEEN 'A00' AND 'F99' GROUP BY 1 ORDER BY 1
