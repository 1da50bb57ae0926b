-- What is the annual prevalence of group 98 per 1,000 patients seen, by sex?
-- weight: 2
WITH py AS (
  SELECT patient_id, EXTRACT(YEAR FROM admit_date) AS yr, MAX(CASE WHEN dx_group = 98 THEN 1 ELSE 0 END) AS is_case
  FROM encounters
  WHERE admit_date BETWEEN DATE '2018-01-01' AND DATE '2025-12-31'
  GROUP BY 1, 2
), sx AS (
  SELECT patient_id, MIN(sex) AS sex FROM patients WHERE sex <> 'U' GROUP BY patient_id HAVING COUNT(DISTINCT sex) = 1
)
SELECT yr, sex, COUNT(*) AS seen, SUM(is_case) AS cases, ROUND(1000.0 * SUM(is_case) / COUNT(*), 1) AS per_1000
FROM py JOIN sx USING (patient_id)
GROUP BY yr, sex
ORDER BY yr, sex;
