-- What is the median age of people at visits in each setting?
-- weight: 4
SELECT e.enc_type, COUNT(*) AS visits, PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY EXTRACT(YEAR FROM e.admit_date) - p.birth_year) AS median_age
FROM encounters e JOIN patients p ON p.patient_id = e.patient_id AND p.hospital_id = e.hospital_id WHERE e.admit_date BETWEEN '2025-01-01' AND '2025-12-31' GROUP BY e.enc_type ORDER BY e.enc_type;
