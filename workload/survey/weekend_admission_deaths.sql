-- Do more people admitted at weekends die in hospital?
-- weight: 3
SELECT EXTRACT(DOW FROM e.admit_date) IN (0, 6) AS weekend, COUNT(*) AS stays,
       COUNT(*) FILTER (WHERE d.dod BETWEEN e.admit_date AND e.admit_date + e.length_of_stay) AS died
FROM encounters e LEFT JOIN (SELECT patient_id, MIN(death_date) AS dod FROM patients WHERE death_date IS NOT NULL GROUP BY 1) d ON d.patient_id = e.patient_id
WHERE e.enc_type = 'IP' GROUP BY 1 ORDER BY 1;
