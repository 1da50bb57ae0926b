-- How many patients reached three ED visit days within 90 days, by the year they first did?
-- weight: 2
WITH days AS (
  SELECT DISTINCT patient_id, admit_date FROM encounters WHERE enc_type = 'ED'
), w AS (
  SELECT patient_id, admit_date, LAG(admit_date, 2) OVER (PARTITION BY patient_id ORDER BY admit_date) AS two_back FROM days
), hit AS (
  SELECT patient_id, MIN(admit_date) AS qualified FROM w WHERE admit_date - two_back <= 90 GROUP BY patient_id
)
SELECT EXTRACT(YEAR FROM qualified) AS yr, COUNT(*) AS patients FROM hit GROUP BY 1 ORDER BY 1;
