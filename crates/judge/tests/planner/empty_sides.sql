SELECT MAX(n) FROM (SELECT patient_id FROM patients GROUP BY 1 HAVING COUNT(*) > 99) p
LEFT JOIN (SELECT patient_id, SUM(100 / length_of_stay) AS n FROM encounters GROUP BY 1) e USING (patient_id);
SELECT COUNT(*) FROM (SELECT patient_id FROM patients GROUP BY 1 HAVING COUNT(*) > 99) p
JOIN encounters USING (patient_id) WHERE 100 / length_of_stay > 0;
SELECT COUNT(*) FROM patients WHERE birth_year > 2019
AND patient_id NOT IN (SELECT patient_id FROM encounters GROUP BY 1 HAVING SUM(100 / length_of_stay) > 0);
SELECT COUNT(*) FROM patients WHERE birth_year > 2019
AND patient_id NOT IN (SELECT patient_id FROM encounters WHERE 100 / length_of_stay > 0 EXCEPT SELECT patient_id FROM medications);
