WITH idx AS (SELECT patient_id, MIN(admit_date) d FROM encounters WHERE dx_group = 3 GROUP BY 1)
SELECT p.sex, COUNT(DISTINCT i.patient_id) n, COUNT(DISTINCT CASE WHEN p.death_date <= i.d + 365 THEN i.patient_id END) died FROM idx i JOIN patients p USING (patient_id) GROUP BY 1 ORDER BY 1
