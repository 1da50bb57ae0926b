-- weight: 5
-- How many patients were seen at both hospital 8 and hospital 15 in 2025?
SELECT COUNT(*) AS shared_patients
FROM (SELECT patient_id FROM encounters WHERE hospital_id = 8 AND admit_date BETWEEN '2025-01-01' AND '2025-12-31'
      INTERSECT
      SELECT patient_id FROM encounters WHERE hospital_id = 15 AND admit_date BETWEEN '2025-01-01' AND '2025-12-31') s;
