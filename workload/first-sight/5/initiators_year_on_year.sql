-- How many patients started drug 2567 each year, and how did that change from the year before?
WITH yearly AS (
  SELECT EXTRACT(YEAR FROM first_fill) AS yr, COUNT(*) AS initiators
  FROM (SELECT patient_id, MIN(start_date) AS first_fill FROM medications WHERE drug_id = 2567 GROUP BY patient_id) f
  WHERE first_fill BETWEEN '2015-01-01' AND '2025-12-31'
  GROUP BY 1
)
SELECT yr, initiators, initiators - LAG(initiators) OVER (ORDER BY yr) AS change_on_prior_year
FROM yearly
ORDER BY yr;
