-- What share of cardiac discharges since 2024 had a clinic or telehealth visit within 14 days, by hospital?
-- weight: 1
SELECT hospital_id, COUNT(*) AS discharges, ROUND(100.0 * SUM(seen) / COUNT(*), 1) AS pct_followed_up
FROM (
  SELECT i.hospital_id,
         CASE WHEN EXISTS (SELECT 1 FROM encounters f WHERE f.patient_id = i.patient_id AND f.enc_type IN ('AV', 'TH')
                           AND f.admit_date - (i.admit_date + i.length_of_stay) BETWEEN 1 AND 14) THEN 1 ELSE 0 END AS seen
  FROM encounters i WHERE i.enc_type = 'IP' AND i.dx_group IN (6, 8, 9) AND i.admit_date >= DATE '2024-01-01'
) d
GROUP BY hospital_id ORDER BY hospital_id;
