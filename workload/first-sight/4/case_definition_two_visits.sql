-- How many patients meet the definition of one inpatient or two outpatient dates with diagnosis 98?
SELECT COUNT(*) AS cases
FROM (SELECT patient_id
      FROM encounters
      WHERE dx_group = 98
      GROUP BY patient_id
      HAVING SUM(CASE WHEN enc_type = 'IP' THEN 1 ELSE 0 END) >= 1
          OR COUNT(DISTINCT CASE WHEN enc_type IN ('AV', 'TH') THEN admit_date END) >= 2) c;
