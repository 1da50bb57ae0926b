-- How does a rule on codes and drugs class people as type 1, type 2 or uncertain?
-- weight: 4
WITH dx AS (SELECT patient_id, SUM(CASE WHEN dx_code LIKE 'O661%' THEN 1 ELSE 0 END) AS t1, SUM(CASE WHEN dx_code NOT LIKE 'O661%' THEN 1 ELSE 0 END) AS t2 FROM encounters WHERE dx_group = 309 GROUP BY patient_id),
rx AS (SELECT patient_id, MIN(CASE WHEN drug_id = 477 THEN start_date END) AS insulin, MIN(CASE WHEN drug_id = 3335 THEN start_date END) AS oral FROM medications GROUP BY patient_id)
SELECT CASE WHEN t1 > t2 AND insulin IS NOT NULL AND oral IS NULL THEN 'type 1'
            WHEN t2 > 0 AND oral IS NOT NULL AND (insulin IS NULL OR oral < insulin) THEN 'type 2' WHEN t2 >= 2 AND t1 = 0 THEN 'type 2' ELSE 'uncertain' END AS phenotype, COUNT(*) AS n
FROM dx LEFT JOIN rx ON rx.patient_id = dx.patient_id GROUP BY 1 ORDER BY 1;
