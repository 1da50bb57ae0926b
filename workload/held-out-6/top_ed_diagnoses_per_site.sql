-- What are each hospital's three commonest emergency diagnoses since 2025?
-- weight: 1
SELECT hospital_id, rnk, dx_group, visits
FROM (
    SELECT hospital_id, dx_group, COUNT(*) AS visits,
           ROW_NUMBER() OVER (PARTITION BY hospital_id ORDER BY COUNT(*) DESC, dx_group) AS rnk
    FROM encounters
    WHERE enc_type = 'ED' AND admit_date >= DATE '2025-01-01'
    GROUP BY hospital_id, dx_group
) r
WHERE rnk <= 3
ORDER BY hospital_id, rnk;
