-- Year and setting of the most recent visit of each group 93 patient.
-- weight: 2
WITH latest AS (
    SELECT DISTINCT ON (patient_id) patient_id, admit_date, enc_type
    FROM encounters
    WHERE admit_date <= DATE '2025-12-31' AND patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 93)
    ORDER BY patient_id, admit_date DESC, enc_type
)
SELECT DATE_PART('year', admit_date) AS yr, enc_type, COUNT(*) AS n FROM latest GROUP BY 1, 2 ORDER BY 1, 2;
