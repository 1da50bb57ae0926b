-- How many people enter the dementia cohort each year, at their earliest code or drug?
-- weight: 10
SELECT EXTRACT(YEAR FROM P.start_date) AS index_year, COUNT(*) AS person_count FROM (
  SELECT E.person_id, E.start_date, ROW_NUMBER() OVER (PARTITION BY E.person_id ORDER BY E.start_date ASC) AS ordinal
  FROM (SELECT patient_id AS person_id, admit_date AS start_date FROM encounters WHERE dx_group = 78
        UNION ALL SELECT patient_id, start_date FROM medications WHERE drug_id IN (1201, 2438)) E) P
WHERE P.ordinal = 1 GROUP BY EXTRACT(YEAR FROM P.start_date) ORDER BY 1;
