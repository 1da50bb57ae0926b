-- How many people had an asthma visit or an inhaler in the 40 weeks before a delivery?
-- weight: 10
SELECT COUNT(DISTINCT d.patient_id) FROM encounters d WHERE d.dx_group = 289 AND (
  EXISTS (SELECT 1 FROM encounters a WHERE a.patient_id = d.patient_id AND a.dx_group = 201 AND a.admit_date BETWEEN d.admit_date - 40 * 7 AND d.admit_date)
  OR EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = d.patient_id AND m.drug_id IN (93, 1330) AND m.start_date BETWEEN d.admit_date - 40 * 7 AND d.admit_date));
