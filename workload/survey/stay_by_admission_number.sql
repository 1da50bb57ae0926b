-- Do heart failure stays lengthen with each further admission?
-- weight: 3
SELECT seq, COUNT(*) AS n, ROUND(AVG(length_of_stay), 2) AS mean_los FROM (
  SELECT length_of_stay, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY admit_date, encounter_id, hospital_id) AS seq FROM encounters WHERE dx_group = 304 AND enc_type = 'IP') t WHERE seq <= 5 GROUP BY seq ORDER BY seq;
