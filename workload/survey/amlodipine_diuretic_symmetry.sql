-- Sequence symmetry: is a diuretic started more often after a calcium blocker than before it?
-- weight: 1
WITH f AS (SELECT patient_id, MIN(start_date) FILTER (WHERE drug_id = 2098) AS ccb, MIN(start_date) FILTER (WHERE drug_id = 3420) AS diuretic FROM medications WHERE drug_id IN (2098, 3420) GROUP BY patient_id),
entry AS (SELECT patient_id, MIN(admit_date) AS d FROM encounters GROUP BY patient_id)
SELECT SIGN(diuretic - ccb) AS direction, COUNT(*) AS n FROM f JOIN entry USING (patient_id)
WHERE ABS(diuretic - ccb) BETWEEN 7 AND 730 AND LEAST(ccb, diuretic) >= entry.d + 180 GROUP BY 1 ORDER BY 1;
