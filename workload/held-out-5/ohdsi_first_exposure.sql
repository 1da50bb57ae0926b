-- weight: 5
-- How many people had their first ever exposure to drug 2098 in 2020-2024, as adults?
SELECT COUNT(DISTINCT C.person_id) AS person_count
FROM (
  SELECT de.patient_id AS person_id, de.start_date,
         ROW_NUMBER() OVER (PARTITION BY de.patient_id ORDER BY de.start_date) AS ordinal
  FROM medications de
  WHERE de.drug_id IN (2098)
) C
JOIN patients P ON C.person_id = P.patient_id
WHERE C.ordinal = 1 AND (C.start_date >= DATE '2020-01-01' AND C.start_date <= DATE '2024-12-31')
  AND EXTRACT(YEAR FROM C.start_date) - P.birth_year >= 18;
