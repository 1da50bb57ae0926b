-- weight: 5
-- How far do the users of drug 93 and of drug 1330 overlap?
SELECT SUM(CASE WHEN c.subject_id IS NULL THEN 1 ELSE 0 END) AS t_only_subjects,
       SUM(CASE WHEN t.subject_id IS NULL THEN 1 ELSE 0 END) AS c_only_subjects,
       SUM(CASE WHEN t.subject_id = c.subject_id THEN 1 ELSE 0 END) AS both_subjects,
       COUNT(*) AS either_subjects
FROM (SELECT DISTINCT patient_id AS subject_id FROM medications WHERE drug_id = 93) t
FULL OUTER JOIN (SELECT DISTINCT patient_id AS subject_id FROM medications WHERE drug_id = 1330) c
  ON t.subject_id = c.subject_id;
