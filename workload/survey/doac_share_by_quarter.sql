-- What share of anticoagulant fills is a direct anticoagulant, by quarter?
-- weight: 4
SELECT CAST(EXTRACT(YEAR FROM start_date) AS VARCHAR) || '-Q' || CAST(EXTRACT(QUARTER FROM start_date) AS VARCHAR) AS period, COUNT(*) AS fills,
       CAST(SUM(CASE WHEN drug_id = 3036 THEN 1 ELSE 0 END) AS DOUBLE PRECISION) / COUNT(*) AS doac_share
FROM medications WHERE drug_id IN (1799, 3036) AND start_date BETWEEN '2018-01-01' AND '2025-12-31' GROUP BY 1 ORDER BY 1;
