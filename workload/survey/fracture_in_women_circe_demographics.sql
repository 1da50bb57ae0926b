-- How many women of 50 to 90 have a fracture between 2017 and 2023, counting each one's earliest?
-- weight: 11
SELECT COUNT(*) AS person_count FROM (
  SELECT C.person_id, ROW_NUMBER() OVER (PARTITION BY C.person_id ORDER BY C.start_date ASC) AS ordinal
  FROM (SELECT co.patient_id AS person_id, co.admit_date AS start_date FROM encounters co JOIN (VALUES (3, 505), (3, 506)) cs (codeset_id, concept_id) ON (co.dx_group = cs.concept_id AND cs.codeset_id = 3)) C
  JOIN patients P ON C.person_id = P.patient_id
  WHERE (C.start_date >= MAKE_DATE(2017, 1, 1) AND C.start_date <= MAKE_DATE(2023, 12, 31)) AND (EXTRACT(YEAR FROM C.start_date) - P.birth_year >= 50 AND EXTRACT(YEAR FROM C.start_date) - P.birth_year <= 90) AND P.sex IN ('F')) QE WHERE QE.ordinal = 1;
