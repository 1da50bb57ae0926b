-- Each query has one answer, however the ties are broken, provided that they are broken once.
WITH v AS (
  SELECT encounter_id, ROW_NUMBER() OVER w AS n, SUM(length_of_stay) OVER (w ROWS BETWEEN 20 PRECEDING AND CURRENT ROW) AS days
  FROM encounters WINDOW w AS (PARTITION BY patient_id ORDER BY admit_date DESC))
SELECT SUM(encounter_id), COUNT(days)
FROM (SELECT encounter_id, days FROM v WHERE n = 1 UNION ALL SELECT encounter_id, NULL FROM v WHERE n > 1) t;

WITH v AS MATERIALIZED (
  SELECT patient_id, encounter_id, ROW_NUMBER() OVER w AS n, SUM(length_of_stay) OVER (w ROWS BETWEEN 20 PRECEDING AND CURRENT ROW) AS days
  FROM encounters WINDOW w AS (PARTITION BY patient_id ORDER BY admit_date DESC))
SELECT COUNT(*), COUNT(b.days) FROM v a JOIN v b USING (patient_id, n, encounter_id);

WITH v AS (
  SELECT encounter_id, FIRST_VALUE(encounter_id) OVER w AS first, LAST_VALUE(encounter_id) OVER w AS last, RANK() OVER w AS place,
         SUM(length_of_stay) OVER (w ROWS BETWEEN 20 PRECEDING AND CURRENT ROW) AS days
  FROM encounters WINDOW w AS (PARTITION BY patient_id ORDER BY admit_date DESC))
SELECT COUNT(*), COUNT(b.days), MAX(a.place) FROM v a JOIN v b USING (encounter_id, first, last) WHERE first <> last;

-- The running sum meets the visits in the order in which LAG did, so all three are of the first episode.
WITH gaps AS (
  SELECT *, CASE WHEN admit_date - LAG(admit_date) OVER (PARTITION BY patient_id ORDER BY admit_date) <= 30 THEN 0 ELSE 1 END AS is_new
  FROM encounters
), episodes AS (SELECT *, SUM(is_new) OVER (PARTITION BY patient_id ORDER BY admit_date ROWS UNBOUNDED PRECEDING) AS episode FROM gaps)
SELECT episode, COUNT(*) FROM episodes GROUP BY 1 UNION ALL SELECT MIN(episode), SUM(length_of_stay) FROM episodes;

WITH gaps AS (SELECT patient_id, admit_date, LAG(0, 1, 1) OVER (PARTITION BY patient_id ORDER BY admit_date) AS is_new FROM encounters),
episodes AS (SELECT SUM(is_new) OVER (PARTITION BY patient_id ORDER BY admit_date ROWS UNBOUNDED PRECEDING) AS episode FROM gaps)
SELECT episode, COUNT(*) FROM episodes GROUP BY 1 UNION ALL SELECT MIN(episode), COUNT(*) FROM episodes;

-- Only one reading asks how many digits the earlier mean has.
WITH v AS (
  SELECT encounter_id, ROW_NUMBER() OVER w AS n, LAG(charge / length_of_stay) OVER w AS mean,
         SUM(length_of_stay) OVER (w ROWS BETWEEN 20 PRECEDING AND CURRENT ROW) AS days
  FROM encounters WINDOW w AS (PARTITION BY patient_id ORDER BY admit_date DESC))
SELECT COUNT(*), COUNT(b.days), COUNT(b.mean / 3) FROM v a JOIN v b USING (n, encounter_id);
