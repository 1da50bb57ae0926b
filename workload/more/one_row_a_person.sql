WITH p AS (SELECT * FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY hospital_id, sex, birth_year) rn FROM patients) x WHERE rn = 1)
SELECT sex, birth_year / 10 * 10 AS decade, COUNT(*) FROM p WHERE patient_id IN (SELECT patient_id FROM medications WHERE drug_id = 14) GROUP BY 1, 2 ORDER BY 1, 2
