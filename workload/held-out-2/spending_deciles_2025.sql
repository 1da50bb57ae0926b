-- Concentration of 2025 charges by decile of patients.
-- weight: 1
SELECT decile, COUNT(*) AS patients, SUM(total) AS charges, MIN(total) AS lowest
FROM (SELECT total, NTILE(10) OVER (ORDER BY total DESC, patient_id) AS decile
      FROM (SELECT patient_id, SUM(charge) AS total FROM encounters
            WHERE charge > 0 AND admit_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31' GROUP BY patient_id) a) b
GROUP BY decile ORDER BY decile;
