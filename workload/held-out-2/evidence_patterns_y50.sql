-- Combinations of evidence for Y50.x: an outpatient code, an acute-care code and a drug.
-- weight: 3
WITH evidence AS (
    SELECT patient_id, CASE WHEN enc_type IN ('AV', 'TH') THEN 'op' ELSE 'acute' END AS source FROM encounters WHERE dx_group = 515
    UNION ALL
    SELECT patient_id, 'rx' FROM medications WHERE drug_id IN (1799, 3036)
), flags AS (
    SELECT patient_id, BOOL_OR(source = 'op') AS outpatient, BOOL_OR(source = 'acute') AS acute, BOOL_OR(source = 'rx') AS drug
    FROM evidence GROUP BY patient_id
)
SELECT outpatient, acute, drug, COUNT(*) AS n FROM flags GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;
