-- Emergency visits after starting an SSRI or an SNRI, weighted by the chance of treatment within
-- strata.
-- weight: 1
WITH s AS (SELECT patient_id, MIN(start_date) AS t0, MAX(CASE WHEN drug_id = 3804 THEN 1 ELSE 0 END) AS snri FROM medications WHERE drug_id IN (2567, 3804) GROUP BY 1 HAVING COUNT(DISTINCT drug_id) = 1),
c AS (SELECT s.patient_id, s.snri, MAX(CASE WHEN e.dx_group = 93 AND e.admit_date < t0 THEN 1 ELSE 0 END) AS pain, MAX(CASE WHEN e.enc_type = 'IP' AND e.admit_date BETWEEN t0 - 365 AND t0 THEN 1 ELSE 0 END) AS adm,
             MAX(CASE WHEN e.enc_type = 'ED' AND e.admit_date BETWEEN t0 + 1 AND t0 + 180 THEN 1 ELSE 0 END) AS y FROM s JOIN encounters e USING (patient_id) GROUP BY 1, 2),
ps AS (SELECT *, AVG(snri) OVER (PARTITION BY pain, adm) AS p FROM c),
w AS (SELECT snri, y, CASE WHEN snri = 1 THEN 1 / p ELSE 1 / (1 - p) END AS wt FROM ps WHERE p > 0 AND p < 1)
SELECT snri, COUNT(*) AS n, ROUND(SUM(wt * y) / SUM(wt), 4) AS weighted_risk FROM w GROUP BY snri ORDER BY snri;
