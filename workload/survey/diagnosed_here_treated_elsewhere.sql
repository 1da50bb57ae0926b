-- How many people with fibrillation filled an anticoagulant at a different hospital within 60 days?
-- weight: 10
SELECT COUNT(DISTINCT e.patient_id) FROM encounters e JOIN medications m ON e.patient_id = m.patient_id
WHERE e.dx_group = 515 AND m.drug_id IN (1799, 3036) AND m.hospital_id != e.hospital_id AND m.start_date BETWEEN e.admit_date AND e.admit_date + 60;
