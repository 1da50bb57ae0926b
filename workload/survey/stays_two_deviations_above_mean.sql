-- How many stays at each hospital are two standard deviations longer than usual for their
-- diagnosis?
-- weight: 3
SELECT "hospital_id", SUM(CASE WHEN "length_of_stay" > "m" + 2.0 * "s" THEN 1 ELSE 0 END) AS "long", COUNT(*) AS "n" FROM (
  SELECT "hospital_id", "length_of_stay", AVG("length_of_stay") OVER (PARTITION BY "dx_group") AS "m", STDDEV_SAMP("length_of_stay") OVER (PARTITION BY "dx_group") AS "s" FROM "encounters" WHERE ("enc_type" = 'IP')) "q01" GROUP BY "hospital_id";
