-- How long after a first depression diagnosis does treatment start?
-- weight: 4
WITH dx AS (SELECT patient_id, MIN(admit_date) AS dx_date FROM encounters WHERE dx_group = 412 GROUP BY patient_id),
tx AS (SELECT dx.patient_id, MIN(m.start_date) - dx.dx_date AS days
       FROM dx LEFT JOIN medications m ON m.patient_id = dx.patient_id AND m.drug_id IN (2567, 3804) AND m.start_date >= dx.dx_date
       GROUP BY dx.patient_id, dx.dx_date)
SELECT CASE WHEN days IS NULL THEN 'never' WHEN days = 0 THEN 'same day' WHEN days <= 30 THEN '1-30' WHEN days <= 180 THEN '31-180' ELSE 'later' END AS delay, COUNT(*) AS n
FROM tx GROUP BY 1 ORDER BY 1;
