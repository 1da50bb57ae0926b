-- The 20 most common sequences of up to three drugs after a first group 98 diagnosis.
-- weight: 1
WITH target AS (SELECT patient_id, MIN(admit_date) AS d0 FROM encounters WHERE dx_group = 98 GROUP BY patient_id),
steps AS (
    SELECT m.patient_id, m.drug_id, ROW_NUMBER() OVER (PARTITION BY m.patient_id ORDER BY MIN(m.start_date), m.drug_id) AS step
    FROM medications m JOIN target t ON t.patient_id = m.patient_id AND m.start_date >= t.d0
    WHERE m.drug_id IN (861, 2098, 3335, 477, 1714, 2951)
    GROUP BY m.patient_id, m.drug_id
), paths AS (
    SELECT patient_id, STRING_AGG(CAST(drug_id AS VARCHAR), '>' ORDER BY step) AS pathway FROM steps WHERE step <= 3 GROUP BY patient_id
)
SELECT pathway, COUNT(*) AS persons FROM paths GROUP BY pathway ORDER BY persons DESC, pathway LIMIT 20;
