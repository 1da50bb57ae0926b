-- Which drugs are most often newly started within two weeks of discharge, with no fill in the 180 days before admission?
-- weight: 2
SELECT m.drug_id, COUNT(DISTINCT m.patient_id) AS patients, ROUND(AVG(m.days_supply), 1) AS mean_supply
FROM encounters e
JOIN medications m ON m.patient_id = e.patient_id
                  AND m.start_date BETWEEN e.admit_date + e.length_of_stay AND e.admit_date + e.length_of_stay + 14
WHERE e.enc_type = 'IP' AND e.admit_date >= DATE '2020-01-01'
  AND NOT EXISTS (SELECT 1 FROM medications prev
                  WHERE prev.patient_id = m.patient_id AND prev.drug_id = m.drug_id
                    AND prev.start_date >= e.admit_date - 180 AND prev.start_date < e.admit_date)
GROUP BY m.drug_id
ORDER BY patients DESC, m.drug_id
LIMIT 15;
