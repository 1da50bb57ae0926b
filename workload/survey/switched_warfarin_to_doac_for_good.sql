-- How many people started a direct anticoagulant after their last warfarin fill?
-- weight: 10
SELECT COUNT(DISTINCT d.patient_id) FROM medications d
WHERE d.drug_id = 3036 AND d.patient_id IN (SELECT patient_id FROM medications WHERE drug_id = 1799)
  AND d.start_date > ALL (SELECT w.start_date FROM medications w WHERE w.patient_id = d.patient_id AND w.drug_id = 1799);
