-- How many people match the arthritis concept set, less its excluded codes?
-- weight: 10
WITH Codesets AS (SELECT I.dx_code FROM (SELECT DISTINCT dx_code FROM encounters WHERE dx_group IN (82, 83, 84)) I
  LEFT JOIN (SELECT 'D869' AS dx_code UNION SELECT 'D86') E ON I.dx_code = E.dx_code WHERE E.dx_code IS NULL)
SELECT COUNT(DISTINCT co.patient_id) AS person_count FROM encounters co JOIN Codesets cs ON co.dx_code = cs.dx_code;
