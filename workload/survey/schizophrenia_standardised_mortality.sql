-- Observed and expected deaths in schizophrenia, from the network's rates by sex and birth decade.
-- weight: 1
WITH p AS (SELECT patient_id, MIN(sex) AS sex, FLOOR(MIN(birth_year) / 10.0) AS dob, MAX(CASE WHEN death_date >= '2020-01-01' THEN 1 ELSE 0 END) AS died FROM patients GROUP BY 1 HAVING COALESCE(MIN(death_date), DATE '2100-01-01') >= '2020-01-01'),
reference AS (SELECT sex, dob, AVG(died) AS rate FROM p GROUP BY 1, 2)
SELECT COUNT(*) AS n, SUM(p.died) AS observed, ROUND(SUM(r.rate), 1) AS expected, ROUND(SUM(p.died) / NULLIF(SUM(r.rate), 0), 2) AS smr
FROM p JOIN reference r USING (sex, dob) WHERE EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = p.patient_id AND e.dx_group = 181 AND e.admit_date < '2020-01-01');
