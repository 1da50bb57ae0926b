-- How many people have an emergency visit that starts inside an antiplatelet exposure?
-- weight: 10
SELECT COUNT(DISTINCT P.person_id) FROM (SELECT de.patient_id AS person_id, de.start_date, COALESCE(de.start_date + de.days_supply, de.start_date + 1) AS end_date FROM medications de JOIN (SELECT 3505 AS concept_id UNION ALL SELECT 1884) cs ON de.drug_id = cs.concept_id) P
JOIN (SELECT C.patient_id AS person_id, C.admit_date AS start_date FROM (SELECT vo.* FROM encounters vo) C WHERE C.enc_type IN ('ED')) A ON A.person_id = P.person_id AND A.start_date >= P.start_date AND A.start_date <= P.end_date;
