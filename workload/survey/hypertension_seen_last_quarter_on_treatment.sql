-- How many people had a hypertension visit last quarter while a pressure drug was running?
-- weight: 13
SELECT COUNT(DISTINCT v.patient_id) FROM encounters v JOIN medications rx ON rx.patient_id = v.patient_id AND v.admit_date BETWEEN rx.start_date AND rx.start_date + (rx.days_supply || ' days')::interval
WHERE v.dx_group = 98 AND v.admit_date >= '2025-10-01' AND rx.drug_id IN (861, 2098, 2652);
