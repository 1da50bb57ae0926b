-- Panel query, same visit: an emergency visit for J54.x with drug 93 or 1330 ordered in it.
-- weight: 4
SELECT COUNT(DISTINCT v.patient_id) AS patient_num_count
FROM encounters v
WHERE v.enc_type = 'ED' AND v.dx_code LIKE 'J54%'
  AND EXISTS (SELECT 1 FROM medications f
              WHERE f.patient_id = v.patient_id AND f.encounter_id = v.encounter_id AND f.drug_id IN (93, 1330));
