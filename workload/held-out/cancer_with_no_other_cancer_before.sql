-- How many people's first cancer code of any kind is breast cancer?
-- weight: 11
SELECT COUNT(*) FROM (SELECT DISTINCT ON (patient_id) patient_id, dx_group FROM encounters WHERE dx_group BETWEEN 385 AND 399 ORDER BY patient_id, admit_date, dx_group) f WHERE dx_group = 397;
