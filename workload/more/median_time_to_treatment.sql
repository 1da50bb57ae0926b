WITH a AS (SELECT patient_id, MIN(admit_date) d FROM encounters WHERE dx_group = 2 GROUP BY 1), b AS (SELECT a.patient_id, MIN(m.start_date - a.d) AS days FROM a JOIN medications m USING (patient_id) WHERE m.drug_id = 14 AND m.start_date >= a.d GROUP BY 1)
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY days), percentile_disc(0.9) WITHIN GROUP (ORDER BY days) FROM b
