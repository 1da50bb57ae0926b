-- How many people had a stroke, how many of those are alive, and how many of those take an
-- antiplatelet?
-- weight: 11
WITH a AS (SELECT DISTINCT patient_id FROM encounters WHERE dx_group = 510 AND admit_date >= '2020-01-01'),
b AS (SELECT patient_id FROM a EXCEPT SELECT patient_id FROM patients WHERE death_date IS NOT NULL),
c AS (SELECT DISTINCT b.patient_id FROM b JOIN medications m ON m.patient_id = b.patient_id WHERE m.drug_id IN (1884, 3505))
SELECT (SELECT COUNT(*) FROM a) AS stroke, (SELECT COUNT(*) FROM b) AS alive, (SELECT COUNT(*) FROM c) AS on_antiplatelet;
