-- What share of outpatient visits was telehealth, by year and race?
-- weight: 2
SELECT EXTRACT(YEAR FROM e.admit_date) AS yr, COALESCE(p.race, 'unknown') AS race, COUNT(*) AS visits,
       ROUND(AVG(CASE WHEN e.enc_type = 'TH' THEN 100.0 ELSE 0 END), 1) AS pct_telehealth
FROM encounters e JOIN patients p USING (patient_id, hospital_id)
WHERE e.enc_type IN ('AV', 'TH') AND e.admit_date >= DATE '2020-01-01' GROUP BY 1, 2 ORDER BY 1, 2;
