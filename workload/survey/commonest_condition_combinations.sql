-- Which combinations of five chronic conditions are commonest?
-- weight: 3
SELECT combo, COUNT(*) AS n FROM (SELECT patient_id, STRING_AGG(code, '+' ORDER BY code) AS combo
  FROM (SELECT DISTINCT patient_id, LEFT(dx_code, 3) AS code FROM encounters WHERE dx_group IN (98, 309, 412, 304, 407)) d GROUP BY patient_id) c GROUP BY combo ORDER BY n DESC, combo LIMIT 15;
