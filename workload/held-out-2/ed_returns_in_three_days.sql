-- Emergency visits of 2025 followed by another within three days, by quarter.
-- weight: 2
SELECT EXTRACT(QUARTER FROM a.admit_date) AS qtr, COUNT(*) AS visits,
       COUNT(*) FILTER (WHERE EXISTS (SELECT 1 FROM encounters b WHERE b.patient_id = a.patient_id AND b.enc_type = 'ED'
                                        AND b.admit_date BETWEEN a.admit_date + 1 AND a.admit_date + 3)) AS returned
FROM encounters a
WHERE a.enc_type = 'ED' AND a.admit_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31'
GROUP BY 1 ORDER BY 1;
