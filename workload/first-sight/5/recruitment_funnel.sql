-- Recruitment funnel: of patients with diagnosis 201, how many have repeat visits, were seen in 2025 and are untreated?
WITH pt AS (
  SELECT patient_id, COUNT(DISTINCT admit_date) FILTER (WHERE dx_group = 201) AS dx_days,
         MAX(CASE WHEN admit_date BETWEEN '2025-01-01' AND '2025-12-31' THEN 1 ELSE 0 END) AS recent
  FROM encounters GROUP BY patient_id
), rx AS (SELECT DISTINCT patient_id FROM medications WHERE drug_id IN (93, 1330))
SELECT COUNT(*) AS diagnosed,
       COUNT(*) FILTER (WHERE dx_days >= 2) AS confirmed,
       COUNT(*) FILTER (WHERE dx_days >= 2 AND recent = 1) AS seen_2025,
       COUNT(*) FILTER (WHERE dx_days >= 2 AND recent = 1 AND rx.patient_id IS NULL) AS untreated
FROM pt LEFT JOIN rx ON rx.patient_id = pt.patient_id
WHERE dx_days >= 1;
