-- weight: 1
-- What are the 20 commonest sequences of up to three drugs after diagnosis 98?
WITH t AS (SELECT patient_id, MIN(admit_date) AS d
FROM encounters
WHERE dx_group = 98
GROUP BY patient_id),
f AS (SELECT m.patient_id, m.drug_id, MIN(m.start_date) AS d
FROM medications m JOIN t ON t.patient_id = m.patient_id AND m.start_date >= t.d
WHERE m.drug_id IN (861, 2098, 3335, 477, 1714, 2951)
GROUP BY 1, 2),
r AS (SELECT f.*, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY d, drug_id) AS ordinal
FROM f)
SELECT a.drug_id AS step1, b.drug_id AS step2, c.drug_id AS step3, COUNT(*) AS person_count
FROM r a
LEFT JOIN r b ON b.patient_id = a.patient_id AND b.ordinal = 2
LEFT JOIN r c ON c.patient_id = a.patient_id AND c.ordinal = 3
WHERE a.ordinal = 1
GROUP BY 1, 2, 3 ORDER BY 4 DESC, 1, 2 NULLS FIRST, 3 NULLS FIRST LIMIT 20;
