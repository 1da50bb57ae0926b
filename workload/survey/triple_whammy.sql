-- How many people filled an ACE inhibitor, with a diuretic and an NSAID each within 90 days of it?
-- weight: 10
SELECT COUNT(DISTINCT a.patient_id) FROM medications a
JOIN medications d ON d.patient_id = a.patient_id AND d.drug_id = 3420 AND ABS(d.start_date - a.start_date) <= 90
JOIN medications n ON n.patient_id = a.patient_id AND n.drug_id = 2183 AND ABS(n.start_date - a.start_date) <= 90 WHERE a.drug_id = 861;
