-- W10. Grouping by a running sum splits a group at NULL dates.
CREATE TABLE visits (person INTEGER NOT NULL, day DATE, is_new INTEGER CHECK (is_new BETWEEN 0 AND 1));
CREATE INDEX ON visits (person, day);
INSERT INTO visits VALUES (1, NULL, 1), (1, '2020-01-01', 0), (1, '2020-01-02', 1);
SELECT person, episode, COUNT(*)
FROM (SELECT person, SUM(is_new) OVER (PARTITION BY person ORDER BY day NULLS FIRST) AS episode FROM visits) t
GROUP BY 1, 2;
SELECT COUNT(*) AS episodes
FROM (SELECT DISTINCT person, SUM(is_new) OVER (PARTITION BY person ORDER BY day NULLS FIRST) FROM visits) t;
