-- weight: 2
-- By sex, how many persistent cases of diagnosis 304 began before age 40?
SELECT b.sex, COUNT(*) AS cases, SUM(CASE WHEN a.onset_yr - b.yob < 40 THEN 1 ELSE 0 END) AS early_onset
FROM (SELECT patient_id, EXTRACT(YEAR FROM MIN(admit_date)) AS onset_yr
FROM encounters
WHERE dx_group = 304
GROUP BY patient_id
HAVING MAX(admit_date) - MIN(admit_date) >= 90) AS a,
(SELECT patient_id, MIN(sex) AS sex, MIN(birth_year) AS yob
FROM patients
GROUP BY patient_id) AS b
WHERE a.patient_id = b.patient_id
GROUP BY b.sex ORDER BY b.sex;
