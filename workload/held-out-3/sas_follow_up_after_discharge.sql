-- weight: 2
-- By year, how many stays for diagnosis 309 had an outpatient visit within a week of discharge?
SELECT yr, COUNT(*) AS denom, SUM(fu) AS numer
FROM (SELECT a.patient_id, a.encounter_id, CAST(EXTRACT(YEAR FROM a.admit_date) AS INTEGER) AS yr, MAX(CASE WHEN b.patient_id IS NOT NULL THEN 1 ELSE 0 END) AS fu
FROM encounters AS a
LEFT JOIN encounters AS b ON a.patient_id = b.patient_id AND b.enc_type IN ('AV', 'TH') AND b.admit_date - (a.admit_date + COALESCE(a.length_of_stay, 0)) BETWEEN 1 AND 7
WHERE a.enc_type = 'IP' AND a.dx_group = 309 AND a.admit_date BETWEEN DATE '2021-01-01' AND DATE '2025-11-30'
GROUP BY 1, 2, 3) AS t
GROUP BY yr ORDER BY yr;
