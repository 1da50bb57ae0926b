-- W7. Small numbers tie, and sort wrongly.
INSERT INTO encounters VALUES
  (1, 1, 1, '2020-01-01', 16, 'IP', 1, 'E04', 1, 1), (2, 1, 2, '2020-01-01', 17, 'IP', 2, 'E04', 1, 1), (3, 1, 3, '2020-01-01', 2, 'IP', 3, 'E04', 1, 1),
  (4, 1, 4, '2020-01-01', 3, 'IP', 4, 'E04', 1, 1);
SELECT dx_group FROM encounters ORDER BY 1.0::float / (length_of_stay * 1000000000000000) LIMIT 1;
SELECT dx_group FROM encounters GROUP BY 1 ORDER BY EXP(-2.3 * AVG(length_of_stay)) LIMIT 1;
