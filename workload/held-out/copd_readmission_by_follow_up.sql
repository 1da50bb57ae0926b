-- Are COPD patients who see a clinic within a week of discharge readmitted less in days 8 to 30?
-- weight: 4
WITH d AS (SELECT i.patient_id, i.encounter_id,
    BOOL_OR(f.enc_type IN ('AV', 'TH') AND f.admit_date - (i.admit_date + i.length_of_stay) BETWEEN 1 AND 7) AS seen, BOOL_OR(f.enc_type = 'IP' AND f.admit_date - (i.admit_date + i.length_of_stay) BETWEEN 8 AND 30) AS back
  FROM encounters i JOIN encounters f ON f.patient_id = i.patient_id WHERE i.dx_group = 196 AND i.enc_type = 'IP' AND i.length_of_stay IS NOT NULL GROUP BY 1, 2)
SELECT seen, COUNT(*) AS discharges, COUNT(*) FILTER (WHERE back) AS readmitted FROM d GROUP BY seen ORDER BY seen;
