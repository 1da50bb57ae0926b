-- Which diagnoses are more frequent in the 60 days after a first NSAID than in the 60 days before?
-- weight: 1
WITH x AS (SELECT patient_id, MIN(start_date) AS d FROM medications WHERE drug_id = 2183 GROUP BY patient_id),
c AS (SELECT e.dx_group, COUNT(DISTINCT CASE WHEN e.admit_date > x.d THEN e.patient_id END) AS n_after, COUNT(DISTINCT CASE WHEN e.admit_date < x.d THEN e.patient_id END) AS n_before
      FROM x JOIN encounters e ON e.patient_id = x.patient_id AND e.admit_date BETWEEN x.d - 60 AND x.d + 60 GROUP BY e.dx_group)
SELECT dx_group, n_after, n_before, ROUND(LN((n_after + 0.5) / (n_before + 0.5)), 3) AS log_ratio FROM c WHERE n_after + n_before >= 10 ORDER BY log_ratio DESC, dx_group LIMIT 20;
