-- How many people have two distinct pressure drugs within a year after their first hypertension
-- code?
-- weight: 10
SELECT COUNT(*) AS person_count FROM (
  SELECT cc.person_id FROM (
    SELECT P.person_id, A.domain_concept_id
    FROM (SELECT * FROM (SELECT patient_id AS person_id, admit_date AS start_date, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY admit_date) AS ordinal FROM encounters WHERE dx_group IN (98, 99)) X WHERE ordinal = 1) P
    JOIN (SELECT patient_id AS person_id, start_date, drug_id AS domain_concept_id FROM medications WHERE drug_id IN (861, 2098, 2652, 562)) A
      ON A.person_id = P.person_id AND A.start_date >= P.start_date AND A.start_date <= (P.start_date + 365 * INTERVAL '1 day')) cc
  GROUP BY cc.person_id HAVING COUNT(DISTINCT cc.domain_concept_id) >= 2) G;
