-- What share of each hospital's codes is a bare category, and how many different codes does it use?
-- weight: 3
SELECT "hospital_id", AVG(CASE WHEN (LENGTH("dx_code") = 3.0) THEN 1.0 WHEN NOT (LENGTH("dx_code") = 3.0) THEN 0.0 END) AS "bare", COUNT(DISTINCT "dx_code") AS "codes" FROM "encounters" WHERE ("admit_date" >= '2024-01-01') GROUP BY "hospital_id" ORDER BY "hospital_id";
