-- New users of drug 861 or 2098 with a year of history: admissions and person-days in the next year, by arm and sex.
-- weight: 1
WITH firsts AS (
    SELECT patient_id, MIN(start_date) AS index_date FROM medications WHERE drug_id IN (861, 2098) GROUP BY patient_id
), arms AS (
    SELECT f.patient_id, f.index_date, MIN(m.drug_id) AS arm
    FROM firsts f JOIN medications m ON m.patient_id = f.patient_id AND m.start_date = f.index_date AND m.drug_id IN (861, 2098)
    WHERE f.index_date BETWEEN DATE '2015-01-01' AND DATE '2024-12-31'
    GROUP BY f.patient_id, f.index_date HAVING COUNT(DISTINCT m.drug_id) = 1
), person AS (
    SELECT patient_id, MIN(sex) AS sex, MIN(death_date) AS died FROM patients GROUP BY patient_id
), followed AS (
    SELECT a.arm, p.sex, a.index_date, LEAST(a.index_date + 365, COALESCE(p.died, DATE '2025-12-31')) AS censored,
           (SELECT MIN(e.admit_date) FROM encounters e
            WHERE e.patient_id = a.patient_id AND e.enc_type = 'IP' AND e.admit_date > a.index_date) AS event_date
    FROM arms a JOIN person p ON p.patient_id = a.patient_id
    WHERE (p.died IS NULL OR p.died > a.index_date)
      AND EXISTS (SELECT 1 FROM encounters h WHERE h.patient_id = a.patient_id AND h.admit_date <= a.index_date - 365)
)
SELECT arm, sex, COUNT(*) AS n, SUM(CASE WHEN event_date <= censored THEN 1 ELSE 0 END) AS events,
       SUM(LEAST(COALESCE(event_date, censored), censored) - index_date) AS person_days
FROM followed GROUP BY arm, sex ORDER BY arm, sex;
