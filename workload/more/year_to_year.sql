WITH y AS (SELECT patient_id, EXTRACT(YEAR FROM admit_date) AS yr, COUNT(*) AS n FROM encounters WHERE enc_type = 'ED' GROUP BY 1, 2)
SELECT a.yr, COUNT(*), COUNT(*) FILTER (WHERE b.n >= 4) FROM y a LEFT JOIN y b ON b.patient_id = a.patient_id AND b.yr = a.yr + 1 WHERE a.n >= 4 GROUP BY 1 ORDER BY 1
