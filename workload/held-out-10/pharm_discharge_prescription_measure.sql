-- What share of stays for group 12 was followed by a fill of drug 84 within a week of discharge, by quarter?
-- weight: 2
SELECT DATE_TRUNC('quarter', e.admit_date) AS quarter, COUNT(*) AS discharges,
       SUM(CASE WHEN EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = e.patient_id AND m.drug_id = 84
                             AND m.start_date BETWEEN e.admit_date + e.length_of_stay AND e.admit_date + e.length_of_stay + 7) THEN 1 ELSE 0 END) AS filled
FROM encounters e WHERE e.enc_type = 'IP' AND e.dx_group = 12 AND e.admit_date >= '2023-01-01' GROUP BY 1 ORDER BY 1;
