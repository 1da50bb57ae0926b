-- W30. `ROLLUP` of one column that is selected twice.
INSERT INTO encounters VALUES (1, 1, 1, '2020-01-10', 3, 'IP', 3, 'E04', 5, 100);
SELECT e.dx_group, dx_group, COUNT(*) FROM encounters e GROUP BY ROLLUP (1, 2);
