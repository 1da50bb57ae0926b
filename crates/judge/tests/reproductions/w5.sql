-- W5. A quotient of a quotient.
CREATE TABLE visits (person INTEGER NOT NULL CHECK (person BETWEEN 0 AND 9999), cost SMALLINT NOT NULL CHECK (cost BETWEEN 0 AND 999));
CREATE INDEX by_person ON visits (person);
INSERT INTO visits SELECT n, n FROM generate_series(1, 100) n;
SELECT SUM(FLOOR(CAST(cost AS numeric(9, 2)) / 3.0 * 3)) AS total FROM visits;
SELECT SUM(FLOOR(CAST(cost AS numeric(9, 2)) / 1 / 3.0 * 3)) AS total FROM visits;
