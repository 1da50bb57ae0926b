-- weight: 2
-- How many first users of drug 861 had diagnosis 98 in the prior year and no admission in the prior 30 days?
WITH qualified_events AS (SELECT patient_id, start_date
FROM (SELECT patient_id, start_date, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY start_date) AS ordinal
FROM medications
WHERE drug_id = 861) E
WHERE ordinal = 1)
SELECT COUNT(*) AS person_count
FROM (SELECT patient_id
FROM (
SELECT 0 AS index_id, P.patient_id
FROM qualified_events P JOIN encounters A ON A.patient_id = P.patient_id AND A.dx_group = 98 AND A.admit_date >= P.start_date - 365 AND A.admit_date <= P.start_date
GROUP BY P.patient_id
HAVING COUNT(A.encounter_id) >= 1
UNION ALL SELECT 1, P.patient_id
FROM qualified_events P
LEFT JOIN encounters A ON A.patient_id = P.patient_id AND A.enc_type = 'IP' AND A.admit_date >= P.start_date - 30 AND A.admit_date < P.start_date
GROUP BY P.patient_id
HAVING COUNT(A.encounter_id) = 0
) CQ
GROUP BY patient_id
HAVING COUNT(index_id) = 2) G;
