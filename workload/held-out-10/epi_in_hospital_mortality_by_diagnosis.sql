-- Which diagnosis groups have the highest in-hospital mortality?
-- weight: 2
SELECT e.dx_group, COUNT(*) AS stays,
       SUM(CASE WHEN p.death_date BETWEEN e.admit_date AND e.admit_date + e.length_of_stay THEN 1 ELSE 0 END) AS deaths
FROM encounters e JOIN patients p ON p.patient_id = e.patient_id AND p.hospital_id = e.hospital_id
WHERE e.enc_type = 'IP' GROUP BY e.dx_group HAVING COUNT(*) >= 100 ORDER BY deaths DESC, e.dx_group LIMIT 20;
