-- What does a fracture admission and the 90 days after it cost, by admitting hospital?
-- weight: 3
SELECT hospital_id, COUNT(*) AS episodes, ROUND(AVG(cost), 2) AS mean_cost FROM (
  SELECT i.hospital_id, (SELECT SUM(x.charge) FROM encounters x WHERE x.patient_id = i.patient_id AND x.admit_date BETWEEN i.admit_date AND i.admit_date + 90) AS cost
  FROM encounters i WHERE i.dx_group = 505 AND i.enc_type = 'IP') t GROUP BY hospital_id ORDER BY hospital_id;
