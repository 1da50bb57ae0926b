SELECT c, COUNT(drug_id) FROM (VALUES (7), (7), (14), (NULL)) v(c) LEFT JOIN medications ON drug_id = c GROUP BY 1 ORDER BY 1 NULLS LAST
