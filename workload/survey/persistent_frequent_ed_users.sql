-- How many people with three emergency visits in one year had as many in the next?
-- weight: 3
WITH y AS (SELECT patient_id, EXTRACT(YEAR FROM admit_date) AS yr FROM encounters WHERE enc_type = 'ED' GROUP BY 1, 2 HAVING COUNT(*) >= 3)
SELECT a.yr, COUNT(*) AS frequent, COUNT(b.patient_id) AS again FROM y a LEFT JOIN y b ON b.patient_id = a.patient_id AND b.yr = a.yr + 1 GROUP BY a.yr ORDER BY a.yr;
