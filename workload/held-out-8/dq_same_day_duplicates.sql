-- How many possible duplicate encounters (same patient, day, setting and diagnosis) does each hospital have?
-- weight: 1
SELECT hospital_id, COUNT(*) AS duplicate_sets, SUM(n - 1) AS extra_rows
FROM (SELECT hospital_id, patient_id, admit_date, enc_type, dx_group, COUNT(*) AS n FROM encounters
      GROUP BY 1, 2, 3, 4, 5 HAVING COUNT(*) > 1) d GROUP BY hospital_id ORDER BY hospital_id;
