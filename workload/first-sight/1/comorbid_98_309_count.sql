-- How many patients have both diagnosis groups 98 and 309?
-- weight: 5
SELECT COUNT(*) AS patients_with_both
FROM (SELECT patient_id FROM encounters WHERE dx_group = 98
      INTERSECT
      SELECT patient_id FROM encounters WHERE dx_group = 309) b
ORDER BY 1;
