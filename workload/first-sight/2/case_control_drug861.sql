-- Among patients seen in 2024, what are the odds of earlier drug 861 exposure in those admitted versus not, by sex and age?
-- weight: 1
WITH seen AS (
  SELECT patient_id, MIN(admit_date) AS first_visit, MIN(admit_date) FILTER (WHERE enc_type = 'IP') AS first_stay
  FROM encounters WHERE admit_date BETWEEN DATE '2024-01-01' AND DATE '2024-12-31' GROUP BY patient_id
), demo AS (
  SELECT * FROM (SELECT patient_id, sex, birth_year,
                        ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY hospital_id, birth_year, sex) AS rn
                 FROM patients) p WHERE rn = 1
), subjects AS (
  SELECT d.sex, CASE WHEN 2024 - d.birth_year >= 65 THEN 'older' ELSE 'younger' END AS age_group,
         s.first_stay IS NOT NULL AS is_case,
         EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = s.patient_id AND m.drug_id = 861
                   AND m.start_date BETWEEN COALESCE(s.first_stay, s.first_visit) - 730
                                        AND COALESCE(s.first_stay, s.first_visit) - 1) AS exposed
  FROM seen s JOIN demo d ON d.patient_id = s.patient_id
  WHERE d.sex IN ('F', 'M') AND d.birth_year <= 2006
), cells AS (
  SELECT sex, age_group,
         COUNT(*) FILTER (WHERE is_case AND exposed) AS a, COUNT(*) FILTER (WHERE is_case AND NOT exposed) AS b,
         COUNT(*) FILTER (WHERE NOT is_case AND exposed) AS c, COUNT(*) FILTER (WHERE NOT is_case AND NOT exposed) AS d
  FROM subjects GROUP BY sex, age_group
)
SELECT sex, age_group, a, b, c, d, ROUND(1.0 * a * d / NULLIF(b * c, 0), 2) AS odds_ratio
FROM cells
ORDER BY sex, age_group;
