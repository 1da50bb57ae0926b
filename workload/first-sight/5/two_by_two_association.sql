-- Two-by-two table: is ever having diagnosis 412 associated with ever having diagnosis 93?
SELECT has_412, has_93, COUNT(*) AS patients
FROM (SELECT patient_id, BOOL_OR(dx_group = 412) AS has_412, BOOL_OR(dx_group = 93) AS has_93
      FROM encounters GROUP BY patient_id) f
GROUP BY has_412, has_93
ORDER BY has_412, has_93;
