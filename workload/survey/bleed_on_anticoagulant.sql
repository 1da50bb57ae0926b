-- How many people had a gastrointestinal bleed within 90 days of an anticoagulant fill, by drug?
-- weight: 11
SELECT m.drug_id, COUNT(DISTINCT m.patient_id) AS n
FROM medications m JOIN encounters e ON e.patient_id = m.patient_id
WHERE m.drug_id IN (1799, 3036) AND e.dx_group = 402 AND e.admit_date > m.start_date AND e.admit_date <= m.start_date + 90
GROUP BY m.drug_id;
