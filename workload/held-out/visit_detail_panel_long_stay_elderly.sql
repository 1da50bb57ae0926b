-- How many people have a stay of over five days at age 80 or more, and a pneumonia or sepsis code
-- at any time?
-- weight: 10
WITH t AS (SELECT v.patient_id AS patient_num FROM encounters v JOIN patients p ON p.patient_id = v.patient_id WHERE v.length_of_stay > 5 AND EXTRACT(YEAR FROM v.admit_date) >= p.birth_year + 80 GROUP BY v.patient_id)
SELECT COUNT(DISTINCT j.patient_num) AS patient_num_count FROM (
  SELECT t.patient_num FROM t, encounters f WHERE f.patient_id = t.patient_num AND f.dx_code LIKE 'E22%'
  UNION ALL SELECT t.patient_num FROM t, encounters f WHERE f.patient_id = t.patient_num AND f.dx_code LIKE 'I78%') j;
