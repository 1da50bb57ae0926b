-- weight: 1
-- New users of drug 861 against 2098, with prior group 98 and a year of history: rates of admission in the next year, by age and sex.
WITH first_use AS (
  SELECT patient_id, drug_id, start_date, RANK() OVER (PARTITION BY patient_id ORDER BY start_date) AS ordinal
  FROM medications WHERE drug_id IN (861, 2098)
), exposure AS (
  SELECT patient_id, MIN(drug_id) AS treatment, MIN(start_date) AS index_date
  FROM first_use WHERE ordinal = 1 GROUP BY patient_id HAVING COUNT(DISTINCT drug_id) = 1
), op AS (
  SELECT patient_id, MIN(admit_date) AS op_start, MAX(admit_date) AS op_end
  FROM encounters WHERE admit_date BETWEEN DATE '2010-01-01' AND DATE '2025-12-31' GROUP BY patient_id
), person AS (
  SELECT patient_id, MIN(birth_year) AS yob, MIN(sex) AS gender, MIN(death_date) AS death_date FROM patients GROUP BY patient_id
), study_pop AS (
  SELECT x.patient_id, x.treatment, x.index_date, p.gender,
         CASE WHEN EXTRACT(YEAR FROM x.index_date) - p.yob >= 65 THEN 1 ELSE 0 END AS age_65_plus,
         LEAST(x.index_date + 365, op.op_end, COALESCE(p.death_date, DATE '2025-12-31')) AS tar_end
  FROM exposure x JOIN op ON op.patient_id = x.patient_id JOIN person p ON p.patient_id = x.patient_id
  WHERE x.index_date BETWEEN DATE '2015-01-01' AND DATE '2024-12-31' AND op.op_start + 365 <= x.index_date
    AND EXTRACT(YEAR FROM x.index_date) - p.yob >= 18
    AND EXISTS (SELECT 1 FROM encounters c WHERE c.patient_id = x.patient_id AND c.dx_group = 98
                AND c.admit_date BETWEEN x.index_date - 365 AND x.index_date)
    AND NOT EXISTS (SELECT 1 FROM encounters c WHERE c.patient_id = x.patient_id AND c.enc_type = 'IP'
                    AND c.admit_date BETWEEN x.index_date - 90 AND x.index_date)
), outcome AS (
  SELECT s.patient_id, MIN(v.admit_date) AS outcome_date
  FROM study_pop s JOIN encounters v ON v.patient_id = s.patient_id
  WHERE v.enc_type = 'IP' AND v.admit_date > s.index_date AND v.admit_date <= s.tar_end
  GROUP BY s.patient_id
)
SELECT treatment, age_65_plus, gender, COUNT(*) AS subjects, COUNT(outcome_date) AS outcomes,
       SUM(COALESCE(outcome_date, tar_end) - index_date) AS days_at_risk,
       ROUND(CAST(36525.0 * COUNT(outcome_date) / SUM(COALESCE(outcome_date, tar_end) - index_date) AS NUMERIC(24, 10)), 2) AS rate_per_100_py
FROM study_pop s LEFT JOIN outcome o ON o.patient_id = s.patient_id
WHERE tar_end > index_date
GROUP BY 1, 2, 3
ORDER BY 1, 2, 3;
