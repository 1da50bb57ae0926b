-- How many people had sepsis within a year of a cancer visit or of an immune drug?
-- weight: 11
WITH immuno AS (SELECT patient_id, admit_date AS dt, 'cancer' AS src FROM encounters WHERE dx_group = 397 UNION ALL SELECT patient_id, start_date, 'drug' FROM medications WHERE drug_id IN (1116, 2353))
SELECT i.src, COUNT(DISTINCT s.patient_id) AS n FROM encounters s JOIN immuno i ON i.patient_id = s.patient_id AND s.admit_date >= i.dt AND s.admit_date < i.dt + 365 WHERE s.dx_group = 186 GROUP BY i.src;
