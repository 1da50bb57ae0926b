-- How do mean charges in the year after a first diagnosis 412 compare with the year before?
WITH idx AS (
  SELECT patient_id, MIN(admit_date) AS d0 FROM encounters WHERE dx_group = 412
  GROUP BY patient_id HAVING MIN(admit_date) BETWEEN DATE '2016-01-01' AND DATE '2024-12-31'
), per_patient AS (
  SELECT i.patient_id,
         COALESCE(SUM(e.charge) FILTER (WHERE e.admit_date < i.d0), 0) AS pre,
         COALESCE(SUM(e.charge) FILTER (WHERE e.admit_date >= i.d0), 0) AS post
  FROM idx i JOIN encounters e ON e.patient_id = i.patient_id AND e.admit_date BETWEEN i.d0 - 365 AND i.d0 + 364
  GROUP BY i.patient_id
)
SELECT COUNT(*) AS n, ROUND(AVG(pre), 2) AS mean_before, ROUND(AVG(post), 2) AS mean_after, ROUND(AVG(post - pre), 2) AS mean_change
FROM per_patient;
