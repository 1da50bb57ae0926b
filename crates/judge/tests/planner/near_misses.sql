WITH s AS (SELECT patient_id, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY admit_date) AS n FROM encounters)
SELECT x.n, COUNT(*) FROM s x JOIN s y ON y.patient_id = x.patient_id AND ABS(y.n - x.n) = 1 GROUP BY 1;
-- The duplicates of the join decide which row has the second rank.
SELECT COUNT(DISTINCT patient_id) FROM (
  SELECT patient_id, RANK() OVER (PARTITION BY patient_id ORDER BY admit_date) AS r FROM encounters JOIN patients USING (patient_id)
) t WHERE r = 2;
-- A count bounds the groups only if every group must reach it.
SELECT provider_id, COUNT(*) FROM encounters GROUP BY 1 HAVING COUNT(*) >= 20 OR MAX(length_of_stay) >= 0;
