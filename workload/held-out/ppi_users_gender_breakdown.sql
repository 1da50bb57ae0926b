-- Gender breakdown of proton pump inhibitor users who have no bleed.
-- weight: 13
SELECT sex AS sex_cd, COUNT(DISTINCT patient_id) AS item_count FROM patients pd
WHERE EXISTS (SELECT 1 FROM (SELECT f.patient_id FROM medications f WHERE f.drug_id = 2737 AND f.patient_id NOT IN (SELECT patient_id FROM encounters WHERE dx_code LIKE 'T18%')) dx WHERE dx.patient_id = pd.patient_id) GROUP BY sex;
