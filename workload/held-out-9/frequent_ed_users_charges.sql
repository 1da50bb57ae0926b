-- How many patients, visits and charges fall in each band of emergency use in 2026?
-- weight: 1
SELECT CASE WHEN visits = 1 THEN 'a: 1' WHEN visits <= 3 THEN 'b: 2-3' WHEN visits <= 9 THEN 'c: 4-9' ELSE 'd: 10+' END AS band,
       COUNT(*) AS patients, SUM(visits) AS total_visits, SUM(charges) AS total_charges
FROM (SELECT patient_id, COUNT(*) AS visits, SUM(charge) AS charges FROM encounters
      WHERE enc_type = 'ED' AND admit_date BETWEEN DATE '2026-01-01' AND DATE '2026-12-31' GROUP BY patient_id) u
GROUP BY 1 ORDER BY 1;
