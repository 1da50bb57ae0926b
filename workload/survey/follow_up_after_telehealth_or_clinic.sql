-- Is a telehealth visit for infection followed by another visit within a week more often than a
-- clinic visit?
-- weight: 4
WITH s AS (SELECT enc_type, dx_group, admit_date, LEAD(admit_date) OVER (PARTITION BY patient_id ORDER BY admit_date, hospital_id, encounter_id) - admit_date AS gap FROM encounters WHERE admit_date >= '2020-03-15')
SELECT enc_type, COUNT(*) AS visits, ROUND(100.0 * COUNT(*) FILTER (WHERE gap BETWEEN 1 AND 7) / COUNT(*), 1) AS pct FROM s WHERE dx_group IN (191, 88) AND enc_type IN ('AV', 'TH') GROUP BY enc_type ORDER BY 1;
