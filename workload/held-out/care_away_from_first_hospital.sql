-- What share of charges is incurred away from the hospital where a person was first seen?
-- weight: 3
SELECT home, SUM(charge) AS total, SUM(CASE WHEN hospital_id <> home THEN charge ELSE 0 END) AS away FROM (
  SELECT hospital_id, charge, FIRST_VALUE(hospital_id) OVER (PARTITION BY patient_id ORDER BY admit_date, hospital_id) AS home FROM encounters WHERE admit_date >= '2020-01-01') t GROUP BY home ORDER BY home;
