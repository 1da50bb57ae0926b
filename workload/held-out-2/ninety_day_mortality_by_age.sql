-- Death within 90 days of a first admission for group 520, by age band.
-- weight: 2
WITH idx AS (
    SELECT patient_id, MIN(admit_date) AS admitted FROM encounters WHERE enc_type = 'IP' AND dx_group = 520 GROUP BY patient_id
), person AS (
    SELECT patient_id, MIN(birth_year) AS birth_year, MIN(death_date) AS death_date FROM patients GROUP BY patient_id
)
SELECT CASE WHEN EXTRACT(YEAR FROM admitted) - birth_year < 50 THEN '0-49'
            WHEN EXTRACT(YEAR FROM admitted) - birth_year < 75 THEN '50-74' ELSE '75+' END AS age_band,
       COUNT(*) AS n, COUNT(CASE WHEN death_date BETWEEN admitted AND admitted + 90 THEN 1 END) AS deaths
FROM idx JOIN person USING (patient_id)
GROUP BY 1 ORDER BY 1;
