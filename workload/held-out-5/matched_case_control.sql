-- weight: 1
-- Prior use of drug 861 in pairs of a new group 294 case of 2024 and a clinic control matched on sex and birth year.
WITH person AS (
  SELECT patient_id, MIN(sex) AS sex, MIN(birth_year) AS yob FROM patients GROUP BY patient_id HAVING COUNT(DISTINCT sex) = 1
), first_dx AS (
  SELECT patient_id, MIN(admit_date) AS index_date FROM encounters WHERE dx_group = 294 GROUP BY patient_id
), pool AS (
  SELECT patient_id, index_date, 1 AS is_case FROM first_dx WHERE index_date BETWEEN DATE '2024-01-01' AND DATE '2024-12-31'
  UNION ALL
  SELECT e.patient_id, MIN(e.admit_date), 0 FROM encounters e
  WHERE e.enc_type = 'AV' AND e.admit_date BETWEEN DATE '2024-01-01' AND DATE '2024-12-31'
    AND NOT EXISTS (SELECT 1 FROM first_dx f WHERE f.patient_id = e.patient_id)
  GROUP BY e.patient_id
), numbered AS (
  SELECT o.is_case, p.sex, p.yob, ROW_NUMBER() OVER (PARTITION BY o.is_case, p.sex, p.yob ORDER BY o.patient_id) AS k,
         CASE WHEN EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = o.patient_id AND m.drug_id = 861
                           AND m.start_date BETWEEN o.index_date - 730 AND o.index_date - 1) THEN 1 ELSE 0 END AS exposed
  FROM pool o JOIN person p ON p.patient_id = o.patient_id
)
SELECT ca.exposed AS case_exposed, co.exposed AS control_exposed, COUNT(*) AS pairs
FROM numbered ca JOIN numbered co ON co.sex = ca.sex AND co.yob = ca.yob AND co.k = ca.k
WHERE ca.is_case = 1 AND co.is_case = 0
GROUP BY 1, 2
ORDER BY 1, 2;
