-- What is each hospital's 30-day all-cause readmission rate for 2023-2024 admissions?
SELECT i.hospital_id, COUNT(*) AS index_stays,
       SUM(CASE WHEN EXISTS (SELECT 1 FROM encounters r
                             WHERE r.patient_id = i.patient_id AND r.enc_type = 'IP'
                               AND r.admit_date > i.admit_date + i.length_of_stay
                               AND r.admit_date <= i.admit_date + i.length_of_stay + 30)
                THEN 1 ELSE 0 END) AS readmitted
FROM encounters i
WHERE i.enc_type = 'IP' AND i.length_of_stay IS NOT NULL
  AND i.admit_date BETWEEN DATE '2023-01-01' AND DATE '2024-12-31'
GROUP BY i.hospital_id
ORDER BY i.hospital_id;
