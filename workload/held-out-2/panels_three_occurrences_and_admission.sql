-- Panel query: group 98 at least three times, an inpatient stay since 2021, and drug 861.
-- weight: 4
SELECT COUNT(*) AS patient_num_count
FROM (
    SELECT patient_id
    FROM (SELECT patient_id, 1 AS panel FROM encounters WHERE dx_group = 98 GROUP BY patient_id HAVING COUNT(*) >= 3
          UNION ALL
          SELECT patient_id, 2 FROM encounters WHERE enc_type = 'IP' AND admit_date >= DATE '2021-01-01' GROUP BY patient_id
          UNION ALL
          SELECT patient_id, 3 FROM medications WHERE drug_id = 861 GROUP BY patient_id) panels
    GROUP BY patient_id
    HAVING COUNT(DISTINCT panel) = 3
) t;
