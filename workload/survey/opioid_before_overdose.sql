-- How many people with an overdose had, and had not, an opioid fill in the half year before the
-- first one?
-- weight: 11
SELECT prior_opioid, COUNT(*) AS n FROM (
  SELECT CASE WHEN (SELECT MAX(m.start_date) FROM medications m WHERE m.patient_id = o.patient_id AND m.drug_id = 946 AND m.start_date <= o.d) >= o.d - 180 THEN 'yes' ELSE 'no' END AS prior_opioid
  FROM (SELECT patient_id, MIN(admit_date) AS d FROM encounters WHERE dx_group = 500 GROUP BY patient_id) o) t GROUP BY prior_opioid;
