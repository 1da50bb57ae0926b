-- Emergency returns within 30 days of heart failure visits before and after each wave of hospitals
-- began a programme.
-- weight: 1
WITH waves (hospital_id, wave, began) AS (VALUES (8, 1, DATE '2022-01-01'), (11, 1, DATE '2022-01-01'), (15, 2, DATE '2022-10-01'), (18, 2, DATE '2022-10-01'), (4, 3, DATE '2023-07-01'), (7, 3, DATE '2023-07-01')),
i AS (SELECT e.patient_id, e.admit_date, w.wave, e.admit_date >= w.began AS exposed, ROW_NUMBER() OVER (PARTITION BY e.patient_id ORDER BY e.admit_date, e.hospital_id) AS rn
      FROM encounters e JOIN waves w USING (hospital_id) WHERE e.dx_group = 304 AND e.admit_date BETWEEN '2021-01-01' AND '2024-12-31' AND e.admit_date NOT BETWEEN w.began AND w.began + 60)
SELECT wave, exposed, COUNT(DISTINCT i.patient_id) AS n, COUNT(DISTINCT r.patient_id) AS returned FROM i LEFT JOIN encounters r ON r.patient_id = i.patient_id AND r.enc_type = 'ED' AND r.admit_date BETWEEN i.admit_date + 1 AND i.admit_date + 30 WHERE rn = 1 GROUP BY 1, 2 ORDER BY 1, 2;
