-- Infarctions per day in intervals after the most recent pneumonia.
-- weight: 1
WITH x AS (SELECT dx_group, admit_date - MAX(CASE WHEN dx_group = 88 THEN admit_date END) OVER (PARTITION BY patient_id ORDER BY admit_date, dx_group ROWS UNBOUNDED PRECEDING) AS since
           FROM (SELECT DISTINCT patient_id, admit_date, dx_group FROM encounters WHERE dx_group IN (88, 299)) d)
SELECT w.lo, w.hi, COUNT(*) AS events, ROUND(COUNT(*) * 1.0 / (w.hi - w.lo + 1), 3) AS per_day FROM x JOIN (VALUES (1, 7), (8, 28), (29, 90), (91, 365)) w (lo, hi) ON x.since BETWEEN w.lo AND w.hi WHERE x.dx_group = 299 GROUP BY w.lo, w.hi ORDER BY w.lo;
