-- How is the stroke risk score distributed in fibrillation, and how many at each score are
-- anticoagulated?
-- weight: 4
WITH dx AS (
  SELECT patient_id, MAX((dx_group = 304)::int) + MAX((dx_group = 98)::int) + MAX((dx_group = 309)::int) + 2 * MAX((dx_group = 510)::int) + MAX((dx_group = 299)::int) AS pts
  FROM encounters GROUP BY patient_id HAVING BOOL_OR(dx_group = 515)),
demo AS (SELECT patient_id, CASE WHEN MIN(birth_year) <= 1950 THEN 2 WHEN MIN(birth_year) <= 1960 THEN 1 ELSE 0 END + MAX(CASE WHEN sex = 'F' THEN 1 ELSE 0 END) AS pts FROM patients GROUP BY patient_id),
oac AS (SELECT DISTINCT patient_id FROM medications WHERE drug_id IN (1799, 3036))
SELECT dx.pts + demo.pts AS score, COUNT(*) AS n, COUNT(oac.patient_id) AS anticoagulated
FROM dx JOIN demo ON demo.patient_id = dx.patient_id LEFT JOIN oac ON oac.patient_id = dx.patient_id GROUP BY 1 ORDER BY 1;
