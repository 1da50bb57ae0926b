-- W9. `x <> ABS(y)` misses rows.
INSERT INTO encounters VALUES (1, 1, 1, '2020-01-10', 3, 'IP', 3, 'E04', 5, 1.00);
INSERT INTO medications VALUES (1, 1, 1, '2020-01-07', 21, 30), (1, 1, 1, '2020-01-10', 21, 30), (1, 1, 1, '2020-01-13', 21, 30);
SELECT COUNT(*) FROM encounters e WHERE EXISTS (
  SELECT 1 FROM medications m WHERE m.patient_id = e.patient_id AND m.hospital_id = e.hospital_id
    AND e.length_of_stay <> ABS(m.start_date - e.admit_date));
SELECT COUNT(DISTINCT e.patient_id) FROM encounters e JOIN medications m USING (patient_id)
WHERE m.days_supply > e.length_of_stay AND e.length_of_stay <> ABS(m.start_date - e.admit_date);
