-- How many patients have two hypertension visits (group 1) at least 30 days apart since 2023?
-- weight: 3
SELECT COUNT(*) AS n_patients
FROM (
    SELECT patient_id
    FROM encounters
    WHERE dx_group = 1 AND enc_type IN ('AV', 'TH') AND admit_date >= DATE '2023-01-01'
    GROUP BY patient_id
    HAVING MAX(admit_date) - MIN(admit_date) >= 30
) confirmed;
