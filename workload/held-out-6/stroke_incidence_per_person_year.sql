-- What is the incidence of stroke (group 12) per 1,000 person-years after atrial fibrillation is diagnosed, by sex?
-- weight: 1
WITH dates AS (
    SELECT patient_id,
           MIN(CASE WHEN dx_group = 10 THEN admit_date END) AS af_date,
           MIN(CASE WHEN dx_group = 12 THEN admit_date END) AS stroke_date,
           MAX(admit_date) AS last_seen
    FROM encounters GROUP BY patient_id
), person AS (
    SELECT patient_id, MIN(sex) AS sex, MIN(death_date) AS death_date FROM patients GROUP BY patient_id
), at_risk AS (
    SELECT p.sex, d.af_date, d.stroke_date,
           LEAST(COALESCE(d.stroke_date, d.last_seen), COALESCE(p.death_date, d.last_seen)) AS exit_date
    FROM dates d JOIN person p USING (patient_id)
    WHERE d.af_date IS NOT NULL AND (d.stroke_date IS NULL OR d.stroke_date > d.af_date)
)
SELECT sex, COUNT(*) AS n, COUNT(*) FILTER (WHERE stroke_date = exit_date) AS strokes,
       ROUND(SUM(exit_date - af_date) / 365.25, 1) AS person_years,
       ROUND(365250.0 * COUNT(*) FILTER (WHERE stroke_date = exit_date) / SUM(exit_date - af_date), 2) AS rate_per_1000
FROM at_risk
WHERE exit_date > af_date
GROUP BY sex
ORDER BY sex;
