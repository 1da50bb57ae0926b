-- How many people with hypertension were seen by the providers of the pilot practices?
-- weight: 10
SELECT COUNT(DISTINCT v.patient_id) FROM encounters v JOIN encounters h ON h.patient_id = v.patient_id AND h.dx_group = 98
WHERE v.hospital_id = 8 AND v.provider_id BETWEEN 1 AND 20000 AND v.enc_type = 'AV' AND v.admit_date >= '2024-07-01';
