-- How soon after an emergency seizure visit is the next clinic visit?
-- weight: 3
SELECT COUNT(*) AS ed_visits, COUNT(nxt.admit_date) AS followed, AVG(nxt.admit_date - e.admit_date) AS mean_days
FROM encounters e LEFT JOIN LATERAL (
  SELECT f.admit_date FROM encounters f WHERE f.patient_id = e.patient_id AND f.enc_type = 'AV' AND f.admit_date > e.admit_date ORDER BY f.admit_date LIMIT 1) nxt ON TRUE
WHERE e.dx_group = 294 AND e.enc_type = 'ED';
