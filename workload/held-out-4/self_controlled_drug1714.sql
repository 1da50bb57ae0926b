-- weight: 1
-- How do visits and charges in the 180 days before and after starting drug 1714 compare, among those observed throughout?
WITH idx AS (SELECT patient_id, MIN(start_date) AS dt FROM medications WHERE drug_id = 1714 GROUP BY 1),
obs AS (SELECT patient_id, MIN(admit_date) AS lo, MAX(admit_date) AS hi FROM encounters GROUP BY 1)
SELECT CASE WHEN e.admit_date < i.dt THEN 'before' ELSE 'after' END AS phase, e.enc_type,
       COUNT(*) AS visits, COUNT(DISTINCT e.patient_id) AS pts, SUM(e.charge) AS charges
FROM idx i JOIN obs o ON o.patient_id = i.patient_id AND o.lo <= i.dt - 180 AND o.hi >= i.dt + 180
JOIN encounters e ON e.patient_id = i.patient_id AND ABS(e.admit_date - i.dt) BETWEEN 1 AND 180
GROUP BY 1, 2 ORDER BY 1, 2;
