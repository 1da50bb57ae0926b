-- First users of acetaminophen with a year of observation before, and those with a visit in the 180 days after.
WITH first_use AS (
    SELECT d.person_id, MIN(d.drug_exposure_start_date) AS index_date
    FROM drug_exposure d JOIN concept c ON c.concept_id = d.drug_concept_id
    WHERE c.concept_name LIKE 'acetaminophen%'
    GROUP BY 1
)
SELECT COUNT(*) AS people,
       COUNT(*) FILTER (WHERE EXISTS (
           SELECT 1 FROM visit_occurrence v
           WHERE v.person_id = f.person_id AND v.visit_start_date BETWEEN f.index_date + 1 AND f.index_date + 180)) AS seen_again
FROM first_use f
WHERE EXISTS (
    SELECT 1 FROM observation_period o
    WHERE o.person_id = f.person_id
      AND o.observation_period_start_date <= f.index_date - 365 AND o.observation_period_end_date >= f.index_date)
