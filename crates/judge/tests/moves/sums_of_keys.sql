SELECT tile, COUNT(*), SUM(total) FROM (SELECT total, NTILE(10) OVER (ORDER BY total, patient_id) AS tile FROM (SELECT patient_id, SUM(charge) AS total FROM encounters WHERE charge IS NOT NULL GROUP BY 1) t) r GROUP BY 1;
SELECT tile, COUNT(*), MAX(total) FROM (SELECT total, NTILE(3) OVER (ORDER BY total DESC, patient_id) AS tile FROM (SELECT patient_id, SUM(charge) AS total FROM encounters WHERE enc_type = 'IP' GROUP BY 1) t) r GROUP BY 1;
SELECT patient_id, SUM(charge), SUM(5 - length_of_stay), SUM(dx_group) FROM encounters GROUP BY 1 ORDER BY 2, 1;
SELECT MAX(total), MIN(total % 16), PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY total) FROM (SELECT SUM(encounter_id) AS total FROM encounters WHERE enc_type <> 'AV' GROUP BY patient_id HAVING SUM(dx_group) > 3) t;
SELECT patient_id, SUM(days) FROM (SELECT patient_id, days_supply AS days FROM medications UNION ALL SELECT patient_id, length_of_stay FROM encounters) u GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5;
SELECT e.patient_id, e.admit_date FROM encounters e JOIN (SELECT patient_id, RANK() OVER (ORDER BY SUM(charge) DESC) AS place FROM encounters GROUP BY 1) r USING (patient_id) WHERE r.place <= 3;
SELECT SUM(charges / NULLIF(days, 0)) FROM (SELECT SUM(dx_group) AS charges, SUM(length_of_stay) AS days FROM encounters GROUP BY patient_id) t;
