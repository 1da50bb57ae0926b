-- What share of discharges have an outpatient visit within 14 days, by year?
WITH dc AS (
  SELECT DISTINCT patient_id, admit_date + length_of_stay AS discharge_date
  FROM encounters WHERE enc_type = 'IP' AND length_of_stay IS NOT NULL
), flagged AS (
  SELECT discharge_date,
         EXISTS (SELECT 1 FROM encounters v WHERE v.patient_id = dc.patient_id AND v.enc_type IN ('AV', 'TH')
                 AND v.admit_date BETWEEN dc.discharge_date + 1 AND dc.discharge_date + 14) AS seen
  FROM dc WHERE discharge_date BETWEEN '2019-01-01' AND '2025-11-30'
)
SELECT EXTRACT(YEAR FROM discharge_date) AS yr, COUNT(*) AS discharges, ROUND(100.0 * AVG(seen::int), 1) AS followed_up_pct
FROM flagged
GROUP BY 1
ORDER BY 1;
