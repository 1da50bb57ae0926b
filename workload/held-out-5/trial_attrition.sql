-- weight: 1
-- How many patients remain after each eligibility criterion of a trial in group 201?
WITH s1 AS (
  SELECT patient_id, MAX(admit_date) AS screen_date FROM encounters
  WHERE dx_group = 201 AND admit_date BETWEEN DATE '2023-01-01' AND DATE '2025-12-31' GROUP BY patient_id
), s2 AS (
  SELECT * FROM s1 WHERE patient_id IN (SELECT patient_id FROM patients GROUP BY patient_id
                                        HAVING MIN(birth_year) >= 1945 AND MAX(birth_year) <= 2005 AND COUNT(death_date) = 0)
), s3 AS (
  SELECT * FROM s2 WHERE (SELECT COUNT(DISTINCT e.admit_date) FROM encounters e WHERE e.patient_id = s2.patient_id
                          AND e.enc_type IN ('AV', 'TH') AND e.admit_date BETWEEN s2.screen_date - 730 AND s2.screen_date - 1) >= 2
), s4 AS (
  SELECT * FROM s3 WHERE EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = s3.patient_id AND m.drug_id IN (93, 1330)
                                 AND m.start_date BETWEEN s3.screen_date - 365 AND s3.screen_date + 30)
), s5 AS (
  SELECT * FROM s4 WHERE NOT EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = s4.patient_id
                                     AND (e.dx_code LIKE 'C%' OR e.dx_group IN (294, 289))
                                     AND e.admit_date BETWEEN s4.screen_date - 1826 AND s4.screen_date)
), s6 AS (
  SELECT * FROM s5 WHERE NOT EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = s5.patient_id AND m.drug_id IN (2567, 3804, 1714)
                                     AND s5.screen_date BETWEEN m.start_date AND m.start_date + COALESCE(m.days_supply, 30))
)
SELECT 1 AS step, 'diagnosed in 2023-2025' AS criterion, COUNT(*) AS remaining FROM s1
UNION ALL SELECT 2, 'aged 20-80 and alive', COUNT(*) FROM s2
UNION ALL SELECT 3, 'established outpatient', COUNT(*) FROM s3
UNION ALL SELECT 4, 'on background therapy', COUNT(*) FROM s4
UNION ALL SELECT 5, 'no excluded diagnosis', COUNT(*) FROM s5
UNION ALL SELECT 6, 'no prohibited drug', COUNT(*) FROM s6
ORDER BY step;
