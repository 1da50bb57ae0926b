-- Which ordered pairs of first inpatient diagnoses, within five years of each other, are commonest?
-- weight: 1
WITH f AS (SELECT patient_id, dx_group, MIN(admit_date) AS d FROM encounters WHERE enc_type = 'IP' GROUP BY 1, 2)
SELECT a.dx_group AS earlier, b.dx_group AS later, COUNT(*) AS n, ROUND(AVG(b.d - a.d)) AS mean_days FROM f a JOIN f b ON b.patient_id = a.patient_id AND b.d > a.d AND b.d <= a.d + 1826 GROUP BY 1, 2 ORDER BY n DESC, 1, 2 LIMIT 30;
