-- Charges for 2024 by hospital and setting, with subtotals.
-- weight: 4
SELECT hospital_id, enc_type, COUNT(*) AS visits, SUM(charge) AS charges FROM encounters WHERE EXTRACT(YEAR FROM admit_date) = 2024 GROUP BY CUBE (hospital_id, enc_type) ORDER BY hospital_id NULLS LAST, enc_type NULLS LAST;
