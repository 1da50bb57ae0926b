-- For a case-control study of fracture, how many controls does each sex and birth decade offer per
-- case?
-- weight: 1
WITH person AS (SELECT patient_id, MIN(sex) AS sex, FLOOR(MIN(birth_year) / 10.0) * 10 AS decade_born FROM patients GROUP BY patient_id),
cases AS (SELECT sex, decade_born, COUNT(*) AS n FROM person WHERE patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 505) GROUP BY 1, 2),
controls AS (SELECT sex, decade_born, COUNT(*) AS n FROM person WHERE patient_id NOT IN (SELECT patient_id FROM encounters WHERE dx_group = 505) GROUP BY 1, 2)
SELECT a.sex, a.decade_born, a.n AS cases, b.n AS controls, ROUND(b.n * 1.0 / a.n, 1) AS ratio
FROM cases a LEFT JOIN controls b ON a.sex = b.sex AND a.decade_born = b.decade_born ORDER BY 1, 2;
