-- i2b2 age breakdown of patients with any code under E04 or F05.
-- weight: 3
SELECT CASE WHEN 2026 - pd.birth_year < 18 THEN '00-17'
            WHEN 2026 - pd.birth_year < 35 THEN '18-34'
            WHEN 2026 - pd.birth_year < 45 THEN '35-44'
            WHEN 2026 - pd.birth_year < 55 THEN '45-54'
            WHEN 2026 - pd.birth_year < 65 THEN '55-64'
            WHEN 2026 - pd.birth_year < 75 THEN '65-74'
            ELSE '75+' END AS age_range,
       COUNT(DISTINCT pd.patient_id) AS item_count
FROM patients pd
WHERE pd.patient_id IN (
  SELECT f.patient_id FROM encounters f
  WHERE f.dx_code LIKE 'E04%' OR f.dx_code LIKE 'F05%'
  GROUP BY f.patient_id)
GROUP BY 1
ORDER BY 1;
