-- How many patients are attributed to each hospital, by where they had most of their outpatient visits?
-- weight: 1
WITH visits AS (SELECT patient_id, hospital_id, COUNT(*) AS n, MAX(admit_date) AS latest FROM encounters
                WHERE enc_type = 'AV' AND admit_date >= '2025-01-01' GROUP BY patient_id, hospital_id),
ranked AS (SELECT *, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY n DESC, latest DESC, hospital_id) AS rk FROM visits)
SELECT hospital_id, COUNT(*) AS attributed FROM ranked WHERE rk = 1 GROUP BY hospital_id ORDER BY hospital_id;
