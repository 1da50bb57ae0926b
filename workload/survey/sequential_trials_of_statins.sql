-- Emulate a trial each January from 2018 to 2022: statin starters against non-starters with high
-- lipids, and infarctions in three years.
-- weight: 1
WITH t AS (SELECT MAKE_DATE(y, 1, 1) AS t0 FROM (VALUES (2018), (2019), (2020), (2021), (2022)) v (y)),
p AS (SELECT patient_id, MIN(admit_date) FILTER (WHERE dx_group = 520) AS lipid, MIN(admit_date) FILTER (WHERE dx_group = 299) AS mi FROM encounters GROUP BY 1),
s AS (SELECT patient_id, MIN(start_date) AS statin FROM medications WHERE drug_id IN (1714, 2951) GROUP BY 1)
SELECT t0, COALESCE(statin < t0 + 180, FALSE) AS started, COUNT(*) AS n, COUNT(*) FILTER (WHERE mi < t0 + INTERVAL '3 years') AS events
FROM p LEFT JOIN s USING (patient_id) JOIN t ON lipid < t0 AND (mi IS NULL OR mi >= t0) AND (statin IS NULL OR statin >= t0) GROUP BY 1, 2 ORDER BY 1, 2;
