-- What share of each year's SSRI fills is a person's first?
-- weight: 3
SELECT EXTRACT(YEAR FROM start_date) AS yr, COUNT(*) AS fills, SUM(CASE WHEN n = 1 THEN 1 ELSE 0 END) AS starts FROM (SELECT start_date, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY start_date) AS n FROM medications WHERE drug_id = 2567) t GROUP BY 1 ORDER BY 1;
