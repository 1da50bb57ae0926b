-- How many statin users get each length of supply?
-- weight: 10
SELECT days_supply, COUNT(DISTINCT patient_id) AS pts FROM medications WHERE drug_id = ANY (ARRAY[1714, 2951]) GROUP BY days_supply ORDER BY days_supply NULLS LAST;
