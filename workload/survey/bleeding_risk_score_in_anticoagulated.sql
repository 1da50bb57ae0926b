-- How is a bleeding risk score spread among anticoagulant users?
-- weight: 3
SELECT score, COUNT(*) AS n FROM (SELECT
    (SELECT COUNT(DISTINCT dx_group) FROM encounters e WHERE e.patient_id = u.patient_id AND dx_group IN (98, 407, 510, 402))
  + CASE WHEN EXISTS (SELECT 1 FROM patients p WHERE p.patient_id = u.patient_id AND birth_year < 1960) THEN 1 ELSE 0 END
  + CASE WHEN EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = u.patient_id AND drug_id IN (2183, 3505, 1884)) THEN 1 ELSE 0 END AS score
  FROM (SELECT DISTINCT patient_id FROM medications WHERE drug_id IN (1799, 3036)) u) t GROUP BY score ORDER BY score;
