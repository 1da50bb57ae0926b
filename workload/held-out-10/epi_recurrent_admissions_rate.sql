-- How many admissions per patient follow in the two years after a first diagnosis of group 12, by race?
-- weight: 2
WITH idx AS (SELECT patient_id, MIN(admit_date) AS t0 FROM encounters WHERE dx_group = 12 GROUP BY 1 HAVING MIN(admit_date) < DATE '2025-01-01'),
demo AS (SELECT patient_id, MAX(race) AS race FROM patients GROUP BY 1),
counts AS (SELECT i.patient_id, COUNT(e.encounter_id) AS admissions, COALESCE(SUM(e.length_of_stay), 0) AS bed_days
           FROM idx i LEFT JOIN encounters e ON e.patient_id = i.patient_id AND e.enc_type = 'IP' AND e.admit_date > i.t0 AND e.admit_date <= i.t0 + 730
           GROUP BY 1)
SELECT d.race, COUNT(*) AS n, AVG(c.admissions) AS mean_admissions, STDDEV(c.admissions) AS sd_admissions, AVG(c.bed_days) AS mean_bed_days
FROM counts c JOIN demo d ON d.patient_id = c.patient_id GROUP BY d.race ORDER BY d.race;
