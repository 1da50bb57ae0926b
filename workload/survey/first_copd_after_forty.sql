-- How many people had their first COPD diagnosis at 40 or older, from 2018 on?
-- weight: 12
SELECT COUNT(DISTINCT C.person_id) AS person_count
FROM (SELECT co.patient_id AS person_id, co.admit_date AS start_date,
             ROW_NUMBER() OVER (PARTITION BY co.patient_id ORDER BY co.admit_date, co.encounter_id) AS ordinal
      FROM encounters co WHERE co.dx_group IN (196)) C
JOIN patients P ON C.person_id = P.patient_id
WHERE C.ordinal = 1 AND C.start_date >= DATE '2018-01-01' AND EXTRACT(YEAR FROM C.start_date) - P.birth_year >= 40;
