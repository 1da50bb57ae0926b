-- Of people coded with a chronic condition in 2023, how many had it coded again in 2024?
-- weight: 4
SELECT dx_group, COUNT(*) AS coded_2023, SUM(again) AS recaptured FROM (SELECT patient_id, dx_group, MAX(CASE WHEN admit_date >= '2024-01-01' THEN 1 ELSE 0 END) AS again FROM encounters
  WHERE dx_group IN (309, 304, 196, 407, 83, 181) AND admit_date BETWEEN '2023-01-01' AND '2024-12-31' GROUP BY patient_id, dx_group HAVING MIN(admit_date) < '2024-01-01') t GROUP BY dx_group ORDER BY dx_group;
