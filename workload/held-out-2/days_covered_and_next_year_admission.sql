-- Admission in 2024 by the proportion of 2023 days covered by drug 861 or 2098.
-- weight: 1
WITH fills AS (
    SELECT DISTINCT patient_id, GREATEST(start_date, DATE '2023-01-01') AS s, LEAST(start_date + days_supply, DATE '2024-01-01') AS e
    FROM medications
    WHERE drug_id IN (861, 2098) AND start_date < DATE '2024-01-01' AND start_date + days_supply > DATE '2023-01-01'
), trimmed AS (
    SELECT patient_id, e, GREATEST(s, COALESCE(MAX(e) OVER (PARTITION BY patient_id ORDER BY s, e ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING), s)) AS s2
    FROM fills
), pdc AS (SELECT patient_id, SUM(GREATEST(e - s2, 0)) AS covered FROM trimmed GROUP BY patient_id)
SELECT CASE WHEN covered >= 292 THEN '80+' WHEN covered >= 146 THEN '40-79' ELSE '0-39' END AS pdc_band,
       COUNT(*) AS n, COUNT(h.patient_id) AS admitted, COALESCE(SUM(h.bed_days), 0) AS bed_days
FROM pdc
LEFT JOIN (SELECT patient_id, SUM(length_of_stay) AS bed_days FROM encounters
           WHERE enc_type = 'IP' AND admit_date BETWEEN DATE '2024-01-01' AND DATE '2024-12-31' GROUP BY patient_id) h
  ON h.patient_id = pdc.patient_id
GROUP BY 1 ORDER BY 1;
