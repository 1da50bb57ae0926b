-- How often is a urinary antibiotic followed by an acute infection visit within four weeks, by
-- drug?
-- weight: 3
SELECT m.drug_id, COUNT(*) AS courses,
       SUM(CASE WHEN EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = m.patient_id AND e.dx_group IN (191, 186) AND e.enc_type IN ('ED', 'IP')
                             AND e.admit_date BETWEEN m.start_date + 3 AND m.start_date + 28) THEN 1 ELSE 0 END) AS failures
FROM medications m WHERE m.drug_id IN (263, 1500) GROUP BY m.drug_id ORDER BY m.drug_id;
