WITH b(label, low, high) AS (VALUES ('short', 0, 1), ('short', 2, 3), ('long', 4, 999), (NULL, 1000, 1023), ('never', -5, -1))
SELECT label, COUNT(e.patient_id), COUNT(DISTINCT e.patient_id), COALESCE(SUM(charge), 0), MAX(length_of_stay - low) FROM b LEFT JOIN encounters e ON length_of_stay BETWEEN low AND high AND enc_type = 'IP' GROUP BY 1 ORDER BY 1 NULLS LAST
