-- What is the most usual opioid supply at each hospital?
-- weight: 3
SELECT hospital_id, days_supply, n FROM (SELECT DISTINCT ON (hospital_id) hospital_id, days_supply, COUNT(*) AS n FROM medications WHERE drug_id = 946 AND days_supply IS NOT NULL
  GROUP BY hospital_id, days_supply ORDER BY hospital_id, COUNT(*) DESC, days_supply) t ORDER BY hospital_id;
