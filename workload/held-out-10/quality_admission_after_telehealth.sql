-- How often does an emergency visit or a stay follow within a week of an office visit, and of a telehealth visit?
-- weight: 1
SELECT v.enc_type, COUNT(DISTINCT v.encounter_id) AS visits, COUNT(DISTINCT CASE WHEN a.encounter_id IS NOT NULL THEN v.encounter_id END) AS followed
FROM encounters v LEFT JOIN encounters a ON a.patient_id = v.patient_id AND a.enc_type IN ('ED', 'IP') AND a.admit_date > v.admit_date AND a.admit_date <= v.admit_date + 7
WHERE v.enc_type IN ('AV', 'TH') AND v.dx_group = 6 AND v.admit_date >= '2025-01-01' GROUP BY v.enc_type ORDER BY v.enc_type;
