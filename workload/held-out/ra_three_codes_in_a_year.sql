-- How many people have three rheumatoid arthritis codes within twelve months?
-- weight: 11
SELECT COUNT(DISTINCT a.patient_id) FROM encounters a WHERE a.dx_group = 83
  AND (SELECT COUNT(DISTINCT b.admit_date) FROM encounters b WHERE b.patient_id = a.patient_id AND b.dx_group = 83 AND b.admit_date >= a.admit_date AND b.admit_date < a.admit_date + INTERVAL '12 months') >= 3;
