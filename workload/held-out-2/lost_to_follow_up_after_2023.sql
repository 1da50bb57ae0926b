-- Patients with two or more group 98 clinic visits in 2023 who were not seen again in 2024, by lowest site number.
-- weight: 2
SELECT site, COUNT(*) AS established, SUM(CASE WHEN later = 0 THEN 1 ELSE 0 END) AS lost
FROM (SELECT c.site,
             (SELECT COUNT(*) FROM encounters x WHERE x.patient_id = c.patient_id AND x.admit_date BETWEEN '2024-01-01' AND '2024-12-31') AS later
      FROM (SELECT patient_id, MIN(hospital_id) AS site FROM encounters
            WHERE dx_group = 98 AND enc_type = 'AV' AND admit_date BETWEEN '2023-01-01' AND '2023-12-31'
            GROUP BY patient_id HAVING COUNT(*) > 1) c) t
GROUP BY site ORDER BY site;
