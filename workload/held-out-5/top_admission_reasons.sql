-- weight: 2
-- Each hospital's five leading reasons for admission in 2025, with bed days.
SELECT hospital_id, pos, dx_group, admissions, bed_days
FROM (SELECT hospital_id, dx_group, COUNT(*) AS admissions, SUM(length_of_stay) AS bed_days,
             ROW_NUMBER() OVER (PARTITION BY hospital_id ORDER BY COUNT(*) DESC, dx_group) AS pos
      FROM encounters
      WHERE enc_type = 'IP' AND admit_date >= DATE '2025-01-01' AND admit_date < DATE '2026-01-01'
      GROUP BY hospital_id, dx_group) t
WHERE pos <= 5
ORDER BY hospital_id, pos;
