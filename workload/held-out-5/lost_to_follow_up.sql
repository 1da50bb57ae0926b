-- weight: 2
-- Living patients with two or more group 93 visits who were not seen in 2025, by the hospital that saw them last.
WITH registry AS (
  SELECT patient_id FROM encounters
  WHERE dx_group = 93 AND admit_date BETWEEN DATE '2022-01-01' AND DATE '2024-12-31'
  GROUP BY patient_id HAVING COUNT(*) >= 2
), latest AS (
  SELECT e.patient_id, e.hospital_id, e.admit_date,
         ROW_NUMBER() OVER (PARTITION BY e.patient_id ORDER BY e.admit_date DESC, e.hospital_id) AS rn
  FROM encounters e JOIN registry r ON r.patient_id = e.patient_id
  WHERE e.admit_date <= DATE '2025-12-31'
)
SELECT hospital_id, COUNT(*) AS patients, COUNT(*) FILTER (WHERE admit_date < DATE '2025-01-01') AS lost
FROM latest l
WHERE rn = 1 AND NOT EXISTS (SELECT 1 FROM patients p WHERE p.patient_id = l.patient_id AND p.death_date IS NOT NULL)
GROUP BY hospital_id
ORDER BY hospital_id;
