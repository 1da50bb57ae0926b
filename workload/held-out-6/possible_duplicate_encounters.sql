-- How many encounters at each site repeat another's patient, date, setting and diagnosis group?
-- weight: 1
SELECT hospital_id, COUNT(*) AS duplicate_sets, SUM(copies - 1) AS surplus_rows
FROM (
    SELECT hospital_id, COUNT(*) AS copies
    FROM encounters
    GROUP BY hospital_id, patient_id, admit_date, enc_type, dx_group
    HAVING COUNT(*) > 1
) d
GROUP BY hospital_id
ORDER BY hospital_id;
