-- How do admissions and charges vary with the number of hospitals that a person uses?
-- weight: 3
SELECT LEAST(sites, 4) AS hospitals, COUNT(*) AS people, AVG(stays) AS mean_stays, ROUND(AVG(cost), 0) AS mean_cost
FROM (SELECT patient_id, COUNT(DISTINCT hospital_id) AS sites, COUNT(CASE WHEN enc_type = 'IP' THEN 1 END) AS stays, SUM(charge) AS cost
      FROM encounters WHERE admit_date >= '2022-01-01' GROUP BY patient_id) t GROUP BY 1 ORDER BY 1;
