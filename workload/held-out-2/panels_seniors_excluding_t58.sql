-- Panel query: group 520 since 2022, and age 65 or over, excluding T58.x.
-- weight: 4
SELECT COUNT(*) AS patient_num_count
FROM (
    (SELECT patient_id FROM encounters WHERE dx_group = 520 AND admit_date >= DATE '2022-01-01'
     INTERSECT
     SELECT patient_id FROM patients WHERE birth_year <= 1960)
    EXCEPT
    SELECT patient_id FROM encounters WHERE dx_code LIKE 'T58%'
) t;
