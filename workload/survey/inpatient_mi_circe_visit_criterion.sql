-- How many people have an infarction code that falls within an inpatient visit?
-- weight: 10
SELECT COUNT(DISTINCT pe.person_id) AS person_count
FROM (SELECT co.patient_id AS person_id, co.admit_date AS start_date FROM encounters co JOIN (SELECT 299 AS concept_id UNION SELECT 300) cs ON co.dx_group = cs.concept_id) pe
INNER JOIN (SELECT vo.patient_id AS person_id, vo.admit_date AS start_date, (vo.admit_date + COALESCE(vo.length_of_stay, 0) * INTERVAL '1 day') AS end_date
            FROM encounters vo WHERE vo.enc_type IN ('IP')) A
  ON A.person_id = pe.person_id AND A.start_date <= (pe.start_date + 0 * INTERVAL '1 day') AND A.end_date >= (pe.start_date + 0 * INTERVAL '1 day');
