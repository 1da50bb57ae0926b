-- Population pyramid of the living, in five-year bands.
-- weight: 4
SELECT 5 * FLOOR(LEAST(2025 - birth_year, 90) / 5.0) AS age, COUNT(*) FILTER (WHERE sex = 'F') AS women, COUNT(*) FILTER (WHERE sex = 'M') AS men
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY death_date NULLS LAST, hospital_id, birth_year, sex) AS rn FROM patients) p WHERE rn = 1 AND death_date IS NULL AND birth_year <= 2025 GROUP BY 1 ORDER BY 1;
