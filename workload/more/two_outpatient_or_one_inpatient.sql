SELECT COUNT(*) FROM (SELECT patient_id FROM encounters WHERE dx_group = 2 GROUP BY 1 HAVING COUNT(DISTINCT CASE WHEN enc_type = 'AV' THEN admit_date END) >= 2 OR BOOL_OR(enc_type = 'IP')) t
