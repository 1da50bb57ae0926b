-- Two-by-two table of statin use and dementia among people born before 1960.
-- weight: 10
SELECT CASE WHEN s.patient_id IS NOT NULL THEN 1 ELSE 0 END AS exposed, CASE WHEN d.patient_id IS NOT NULL THEN 1 ELSE 0 END AS outcome, COUNT(*) AS n
FROM (SELECT DISTINCT patient_id FROM patients WHERE birth_year < 1960) p
LEFT JOIN (SELECT DISTINCT patient_id FROM medications WHERE drug_id IN (1714, 2951)) s ON s.patient_id = p.patient_id
LEFT JOIN (SELECT DISTINCT patient_id FROM encounters WHERE dx_group = 78) d ON d.patient_id = p.patient_id
GROUP BY 1, 2 ORDER BY 1, 2;
