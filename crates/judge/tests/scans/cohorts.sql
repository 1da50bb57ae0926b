-- washout: first fill with none of another drug in the year before
WITH x AS (SELECT patient_id, MIN(start_date) AS d FROM medications WHERE drug_id = 21 GROUP BY 1)
SELECT COUNT(*) FROM x WHERE NOT EXISTS (
    SELECT 1 FROM medications m WHERE m.patient_id = x.patient_id AND m.drug_id = 7 AND m.start_date BETWEEN x.d - 365 AND x.d - 1);

-- two_diagnoses: at least two, 30 days or more apart
SELECT COUNT(DISTINCT a.patient_id) FROM encounters a JOIN encounters b ON a.patient_id = b.patient_id
WHERE a.dx_group = 3 AND b.dx_group = 3 AND b.admit_date >= a.admit_date + 30;

-- frequent_visitors
SELECT COUNT(*) FROM (SELECT patient_id FROM encounters WHERE enc_type = 'ED' GROUP BY 1 HAVING COUNT(*) >= 4) f;

-- frequent_by_year
SELECT year, COUNT(*) FROM (
    SELECT patient_id, EXTRACT(YEAR FROM admit_date) AS year FROM encounters WHERE enc_type = 'ED' GROUP BY 1, 2 HAVING COUNT(*) >= 2
) f GROUP BY 1;

-- visits_per_patient
SELECT AVG(n), MAX(n) FROM (SELECT patient_id, COUNT(*) AS n FROM encounters GROUP BY 1) f;

-- on_drug: an encounter during a fill
SELECT e.enc_type, COUNT(*) FROM encounters e WHERE EXISTS (
    SELECT 1 FROM medications m WHERE m.patient_id = e.patient_id AND m.drug_id = 7
      AND e.admit_date BETWEEN m.start_date AND m.start_date + m.days_supply)
GROUP BY 1;

-- overlapping_fills
SELECT COUNT(DISTINCT a.patient_id) FROM medications a JOIN medications b USING (patient_id)
WHERE a.drug_id = 7 AND b.drug_id = 21
  AND a.start_date < b.start_date + b.days_supply AND b.start_date < a.start_date + a.days_supply;

-- fill_during_stay
SELECT COUNT(*) FROM encounters e WHERE e.enc_type = 'IP' AND EXISTS (
    SELECT 1 FROM medications m WHERE m.patient_id = e.patient_id
      AND m.start_date <= e.admit_date + e.length_of_stay AND m.start_date + m.days_supply >= e.admit_date);

-- elderly: age at the event
SELECT COUNT(DISTINCT e.patient_id) FROM encounters e JOIN patients p USING (patient_id)
WHERE e.dx_group = 3 AND EXTRACT(YEAR FROM e.admit_date) - p.birth_year >= 65;

-- elderly_women
SELECT COUNT(DISTINCT e.patient_id) FROM encounters e JOIN patients p USING (patient_id)
WHERE e.dx_group = 3 AND p.sex = 'F' AND EXTRACT(YEAR FROM e.admit_date) - p.birth_year >= 65;

-- working_age
SELECT COUNT(DISTINCT e.patient_id) FROM encounters e JOIN patients p USING (patient_id)
WHERE e.dx_group = 3 AND EXTRACT(YEAR FROM e.admit_date) - p.birth_year BETWEEN 18 AND 64;

-- mortality_after_index
WITH x AS (SELECT patient_id, MIN(admit_date) AS d FROM encounters WHERE dx_group = 3 GROUP BY 1),
     p AS (SELECT patient_id, MIN(death_date) AS died, MAX(sex) AS sex FROM patients GROUP BY 1)
SELECT sex, COUNT(*), COUNT(*) FILTER (WHERE died <= d + 365) FROM x JOIN p USING (patient_id) GROUP BY 1;

-- by_sex_and_type: keys from both sides
SELECT p.sex, e.enc_type, COUNT(DISTINCT e.patient_id) FROM patients p JOIN encounters e USING (patient_id)
WHERE e.dx_group = 3 GROUP BY 1, 2;

-- by_sex_and_year
SELECT p.sex, EXTRACT(YEAR FROM e.admit_date), COUNT(DISTINCT e.patient_id) FROM patients p JOIN encounters e USING (patient_id)
WHERE e.dx_group = 3 GROUP BY 1, 2;

-- charges_by_sex: every pair counts
SELECT p.sex, COUNT(*), SUM(e.charge) FROM patients p JOIN encounters e USING (patient_id) GROUP BY 1;

-- by_race
SELECT race, COUNT(DISTINCT patient_id) FROM patients WHERE patient_id IN (SELECT patient_id FROM medications WHERE drug_id = 7) GROUP BY 1;

-- by_hospital
SELECT hospital_id, COUNT(*), COUNT(DISTINCT patient_id) FROM encounters WHERE dx_group = 3 GROUP BY 1;

-- by_month
SELECT DATE_TRUNC('month', start_date), COUNT(DISTINCT patient_id) FROM medications
WHERE drug_id = 7 AND start_date BETWEEN DATE '2020-01-01' AND DATE '2021-12-31' GROUP BY 1;

-- incidence_by_year
SELECT EXTRACT(YEAR FROM d), COUNT(*) FROM (SELECT patient_id, MIN(admit_date) AS d FROM encounters WHERE dx_group = 3 GROUP BY 1) x GROUP BY 1;

-- time_to_treatment
WITH x AS (SELECT patient_id, MIN(admit_date) AS d FROM encounters WHERE dx_group = 3 GROUP BY 1)
SELECT AVG(days), COUNT(*) FROM (
    SELECT x.patient_id, MIN(m.start_date - x.d) AS days FROM x JOIN medications m ON m.patient_id = x.patient_id AND m.start_date >= x.d GROUP BY 1) t;

-- outcome_by_left_join
WITH x AS (SELECT patient_id, MIN(start_date) AS d FROM medications WHERE drug_id = 7 GROUP BY 1)
SELECT COUNT(DISTINCT x.patient_id), COUNT(DISTINCT e.patient_id) FROM x
LEFT JOIN encounters e ON e.patient_id = x.patient_id AND e.dx_group = 3 AND e.admit_date BETWEEN x.d + 1 AND x.d + 180;

-- before_and_after
WITH x AS (SELECT patient_id, MIN(start_date) AS d FROM medications WHERE drug_id = 7 GROUP BY 1)
SELECT SUM(CASE WHEN e.admit_date BETWEEN d - 180 AND d - 1 THEN 1 ELSE 0 END), SUM(CASE WHEN e.admit_date BETWEEN d AND d + 180 THEN 1 ELSE 0 END)
FROM x JOIN encounters e USING (patient_id) WHERE e.enc_type = 'ED';

-- prior_visits: a count for each index date
WITH x AS (SELECT patient_id, MIN(start_date) AS d FROM medications WHERE drug_id = 7 GROUP BY 1)
SELECT CASE WHEN n = 0 THEN 'none' WHEN n < 3 THEN 'few' ELSE 'many' END, COUNT(*) FROM (
    SELECT (SELECT COUNT(*) FROM encounters e WHERE e.patient_id = x.patient_id AND e.admit_date BETWEEN x.d - 365 AND x.d) AS n FROM x) t
GROUP BY 1;

-- first_setting: ties broken by another column
SELECT enc_type, COUNT(*) FROM (
    SELECT enc_type, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY admit_date, encounter_id, enc_type) AS n FROM encounters WHERE dx_group = 3) t
WHERE n = 1 GROUP BY 1;

-- second_visit
SELECT EXTRACT(YEAR FROM admit_date), COUNT(*) FROM (
    SELECT admit_date, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY admit_date, encounter_id) AS n FROM encounters WHERE dx_group = 3) t
WHERE n = 2 GROUP BY 1;

-- refill_gaps
SELECT COUNT(*), AVG(next - start_date) FROM (
    SELECT start_date, LEAD(start_date) OVER (PARTITION BY patient_id ORDER BY start_date) AS next FROM medications WHERE drug_id = 7) t
WHERE next IS NOT NULL;

-- discontinuation: no refill within 30 days of running out
SELECT COUNT(DISTINCT a.patient_id) FROM medications a WHERE a.drug_id = 7 AND NOT EXISTS (
    SELECT 1 FROM medications b WHERE b.patient_id = a.patient_id AND b.drug_id = 7
      AND b.start_date > a.start_date AND b.start_date <= a.start_date + a.days_supply + 30);

-- episodes: gaps and islands
WITH marked AS (
    SELECT patient_id, d, CASE WHEN d - LAG(d) OVER (PARTITION BY patient_id ORDER BY d) <= 30 THEN 0 ELSE 1 END AS is_new
    FROM (SELECT DISTINCT patient_id, admit_date AS d FROM encounters WHERE dx_group = 3) days),
numbered AS (SELECT patient_id, d, SUM(is_new) OVER (PARTITION BY patient_id ORDER BY d) AS episode FROM marked)
SELECT COUNT(*), AVG(days) FROM (SELECT patient_id, episode, MAX(d) - MIN(d) AS days FROM numbered GROUP BY 1, 2) t;

-- three_in_a_month
SELECT COUNT(DISTINCT patient_id) FROM (
    SELECT patient_id, COUNT(*) OVER (PARTITION BY patient_id ORDER BY admit_date RANGE BETWEEN INTERVAL '30 days' PRECEDING AND CURRENT ROW) AS n
    FROM encounters WHERE enc_type = 'ED') t
WHERE n >= 3;

-- transfers
SELECT COUNT(*) FROM encounters a WHERE a.enc_type = 'IP' AND EXISTS (
    SELECT 1 FROM encounters b WHERE b.patient_id = a.patient_id AND b.hospital_id <> a.hospital_id AND b.admit_date BETWEEN a.admit_date AND a.admit_date + 2);

-- returns_to_the_same_hospital
SELECT COUNT(*) FROM encounters a WHERE a.enc_type = 'ED' AND EXISTS (
    SELECT 1 FROM encounters b WHERE b.patient_id = a.patient_id AND b.hospital_id = a.hospital_id AND b.admit_date - a.admit_date BETWEEN 1 AND 7);

-- another_stay: told apart by its id
SELECT COUNT(*) FROM encounters a WHERE a.enc_type = 'IP' AND EXISTS (
    SELECT 1 FROM encounters b WHERE b.patient_id = a.patient_id AND b.enc_type = 'IP' AND b.encounter_id <> a.encounter_id
      AND b.admit_date BETWEEN a.admit_date AND a.admit_date + 30);

-- several_hospitals
SELECT COUNT(*) FROM (SELECT patient_id FROM encounters GROUP BY 1 HAVING COUNT(DISTINCT hospital_id) >= 2) t;

-- several_codes
SELECT COUNT(*) FROM (SELECT patient_id FROM encounters WHERE dx_group = 3 GROUP BY 1 HAVING COUNT(DISTINCT dx_code) > 1) t;

-- visit_days
SELECT n, COUNT(*) FROM (SELECT patient_id, LEAST(COUNT(DISTINCT admit_date), 10) AS n FROM encounters GROUP BY 1) t GROUP BY 1;

-- anniversary: a narrow window far away
SELECT COUNT(DISTINCT m.patient_id) FROM medications m JOIN encounters e USING (patient_id)
WHERE m.drug_id = 7 AND e.admit_date - m.start_date BETWEEN 335 AND 395;

-- around: either side
SELECT COUNT(DISTINCT m.patient_id) FROM medications m JOIN encounters e USING (patient_id)
WHERE m.drug_id = 7 AND e.dx_group = 3 AND ABS(e.admit_date - m.start_date) <= 14;

-- within_months
SELECT COUNT(DISTINCT m.patient_id) FROM medications m JOIN encounters e USING (patient_id)
WHERE m.drug_id = 7 AND e.dx_group = 3 AND m.start_date >= e.admit_date AND m.start_date < e.admit_date + INTERVAL '6 months';

-- pairs_in_a_window
SELECT COUNT(*) FROM medications m JOIN encounters e USING (patient_id)
WHERE m.drug_id = 7 AND e.admit_date BETWEEN m.start_date AND m.start_date + 30;

-- chain: diagnosis, then drug, then admission
SELECT COUNT(DISTINCT a.patient_id) FROM encounters a JOIN medications m USING (patient_id) JOIN encounters b USING (patient_id)
WHERE a.dx_group = 3 AND m.drug_id = 7 AND b.enc_type = 'IP'
  AND m.start_date BETWEEN a.admit_date AND a.admit_date + 14 AND b.admit_date BETWEEN m.start_date + 1 AND m.start_date + 60;

-- sets
SELECT COUNT(*) FROM (
    (SELECT patient_id FROM encounters WHERE dx_group = 3 UNION SELECT patient_id FROM medications WHERE drug_id = 7)
    INTERSECT SELECT patient_id FROM patients WHERE sex = 'F'
    EXCEPT SELECT patient_id FROM medications WHERE drug_id = 21) t;

-- first_sign: of either kind
WITH events AS (
    SELECT patient_id, admit_date AS d FROM encounters WHERE dx_group = 3
    UNION ALL SELECT patient_id, start_date FROM medications WHERE drug_id = 7)
SELECT EXTRACT(YEAR FROM d), COUNT(*) FROM (SELECT patient_id, MIN(d) AS d FROM events GROUP BY 1) t GROUP BY 1;

-- two_by_two
SELECT a.patient_id IS NOT NULL, b.patient_id IS NOT NULL, COUNT(*)
FROM (SELECT DISTINCT patient_id FROM encounters WHERE dx_group = 3) a
FULL JOIN (SELECT DISTINCT patient_id FROM medications WHERE drug_id = 7) b ON a.patient_id = b.patient_id GROUP BY 1, 2;

-- score: flags by CASE
SELECT score, COUNT(*) FROM (
    SELECT patient_id, MAX(CASE WHEN dx_group = 3 THEN 1 ELSE 0 END) + 2 * MAX(CASE WHEN dx_group IN (5, 11) THEN 1 ELSE 0 END) AS score
    FROM encounters GROUP BY 1) t GROUP BY 1;

-- above_average
SELECT COUNT(DISTINCT patient_id) FROM encounters WHERE length_of_stay > (SELECT AVG(length_of_stay) FROM encounters);

-- high_cost
SELECT COUNT(*) FROM (SELECT patient_id FROM encounters GROUP BY 1 HAVING SUM(charge) > 10000) t;

-- follow_up: a year or more between the first and the last
SELECT COUNT(*) FROM (SELECT patient_id FROM encounters GROUP BY 1 HAVING MAX(admit_date) - MIN(admit_date) >= 365) t;

-- index_row: joined back to its table
WITH x AS (SELECT patient_id, MIN(admit_date) AS d FROM encounters WHERE dx_group = 3 GROUP BY 1)
SELECT e.enc_type, COUNT(DISTINCT e.patient_id) FROM x JOIN encounters e ON e.patient_id = x.patient_id AND e.admit_date = x.d GROUP BY 1;

-- visit_days_after
SELECT COUNT(*) FROM medications m WHERE m.drug_id = 7 AND 2 <= (
    SELECT COUNT(DISTINCT e.admit_date) FROM encounters e WHERE e.patient_id = m.patient_id AND e.admit_date BETWEEN m.start_date AND m.start_date + 90);

-- first_of_a_join
SELECT EXTRACT(YEAR FROM admit_date), COUNT(*) FROM (
    SELECT e.admit_date, ROW_NUMBER() OVER (PARTITION BY e.patient_id ORDER BY e.admit_date) AS n
    FROM encounters e JOIN medications m ON m.patient_id = e.patient_id AND e.admit_date BETWEEN m.start_date AND m.start_date + 30
    WHERE m.drug_id = 7) t
WHERE n = 1 GROUP BY 1;

-- last_setting_before
WITH x AS (SELECT patient_id, MIN(start_date) AS d FROM medications WHERE drug_id = 7 GROUP BY 1)
SELECT setting, COUNT(*) FROM (
    SELECT (SELECT e.enc_type FROM encounters e WHERE e.patient_id = x.patient_id AND e.admit_date < x.d
            ORDER BY e.admit_date DESC, e.enc_type LIMIT 1) AS setting FROM x) t
GROUP BY 1;

-- days_to_the_next
SELECT AVG((SELECT MIN(b.admit_date) FROM encounters b WHERE b.patient_id = a.patient_id AND b.admit_date > a.admit_date) - a.admit_date)
FROM encounters a WHERE a.enc_type = 'IP';

-- first_by_subquery
SELECT e.hospital_id, COUNT(DISTINCT e.patient_id) FROM encounters e
WHERE e.dx_group = 3 AND e.admit_date = (SELECT MIN(admit_date) FROM encounters WHERE patient_id = e.patient_id AND dx_group = 3) GROUP BY 1;

-- clean_period
SELECT EXTRACT(YEAR FROM a.start_date), COUNT(*) FROM medications a WHERE a.drug_id = 7 AND NOT EXISTS (
    SELECT 1 FROM medications b WHERE b.patient_id = a.patient_id AND b.drug_id = 7 AND b.start_date < a.start_date AND b.start_date >= a.start_date - 180)
GROUP BY 1;

-- readmission_by_left_join
SELECT a.hospital_id, COUNT(DISTINCT a.patient_id), COUNT(DISTINCT b.patient_id) FROM encounters a
LEFT JOIN encounters b ON b.patient_id = a.patient_id AND b.enc_type = 'IP' AND b.admit_date - a.admit_date BETWEEN 1 AND 30
WHERE a.enc_type = 'IP' GROUP BY 1;

-- readmission_by_lead
SELECT COUNT(*), SUM(CASE WHEN next - admit_date BETWEEN 1 AND 30 THEN 1 ELSE 0 END) FROM (
    SELECT admit_date, LEAD(admit_date) OVER (PARTITION BY patient_id ORDER BY admit_date) AS next FROM encounters WHERE enc_type = 'IP') t;

-- flags_over_a_join
SELECT exposed, outcome, COUNT(*) FROM (
    SELECT p.patient_id, MAX(CASE WHEN m.drug_id = 7 THEN 1 ELSE 0 END) AS exposed, MAX(CASE WHEN e.dx_group = 3 THEN 1 ELSE 0 END) AS outcome
    FROM patients p LEFT JOIN medications m ON m.patient_id = p.patient_id LEFT JOIN encounters e ON e.patient_id = p.patient_id GROUP BY 1) t
GROUP BY 1, 2;

-- not_in
SELECT sex, COUNT(DISTINCT patient_id) FROM patients WHERE patient_id NOT IN (SELECT patient_id FROM encounters WHERE admit_date >= DATE '2020-01-01') GROUP BY 1;

-- age_at_index
WITH x AS (SELECT patient_id, MIN(admit_date) AS d FROM encounters WHERE dx_group = 3 GROUP BY 1)
SELECT (EXTRACT(YEAR FROM d) - p.birth_year) >= 65, p.sex, COUNT(DISTINCT x.patient_id) FROM x JOIN patients p USING (patient_id) GROUP BY 1, 2;

-- age_band_at_event
SELECT CASE WHEN EXTRACT(YEAR FROM e.admit_date) - p.birth_year < 40 THEN 'young' WHEN EXTRACT(YEAR FROM e.admit_date) - p.birth_year < 65 THEN 'middle' ELSE 'old' END,
       COUNT(DISTINCT e.patient_id)
FROM encounters e JOIN patients p USING (patient_id) WHERE e.dx_group = 3 GROUP BY 1;

-- polypharmacy
SELECT COUNT(*) FROM (SELECT patient_id FROM medications WHERE start_date >= DATE '2020-01-01' GROUP BY 1 HAVING COUNT(DISTINCT drug_id) >= 5) t;

-- common_diagnoses
SELECT dx_group, COUNT(DISTINCT patient_id) FROM encounters WHERE patient_id IN (SELECT patient_id FROM medications WHERE drug_id = 7)
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- adherence
WITH x AS (SELECT patient_id, MIN(start_date) AS d FROM medications WHERE drug_id = 7 GROUP BY 1)
SELECT days >= 292, COUNT(*) FROM (
    SELECT x.patient_id, SUM(m.days_supply) AS days FROM x JOIN medications m ON m.patient_id = x.patient_id
    WHERE m.drug_id = 7 AND m.start_date < x.d + 365 GROUP BY 1) t
GROUP BY 1;

-- first_of_each_drug
SELECT drug_id, EXTRACT(YEAR FROM d), COUNT(*) FROM (
    SELECT patient_id, drug_id, MIN(start_date) AS d FROM medications WHERE drug_id IN (7, 21, 35) GROUP BY 1, 2) t
GROUP BY 1, 2;

-- fills_per_patient
SELECT LEAST(n, 5), COUNT(*) FROM (
    SELECT p.patient_id, COUNT(m.drug_id) AS n FROM (SELECT DISTINCT patient_id FROM patients) p
    LEFT JOIN medications m ON m.patient_id = p.patient_id AND m.drug_id = 7 GROUP BY 1) t
GROUP BY 1;

-- same_day
SELECT e.enc_type, COUNT(*) FROM encounters e JOIN medications m ON m.patient_id = e.patient_id AND m.start_date = e.admit_date WHERE m.drug_id = 7 GROUP BY 1;

-- same_year
SELECT COUNT(DISTINCT e.patient_id) FROM encounters e JOIN medications m USING (patient_id)
WHERE e.dx_group = 3 AND m.drug_id = 7 AND EXTRACT(YEAR FROM e.admit_date) = EXTRACT(YEAR FROM m.start_date);

-- visits_histogram
SELECT n, COUNT(*) FROM (SELECT patient_id, COUNT(*) AS n FROM encounters WHERE enc_type = 'ED' GROUP BY 1) t GROUP BY 1;

-- stay_flags_by_id
SELECT COUNT(*), SUM(again) FROM (
    SELECT a.patient_id, a.admit_date, MAX(CASE WHEN b.admit_date BETWEEN a.admit_date + 1 AND a.admit_date + 30 THEN 1 ELSE 0 END) AS again
    FROM encounters a JOIN encounters b ON b.patient_id = a.patient_id WHERE a.enc_type = 'IP' AND b.enc_type = 'IP' GROUP BY 1, 2) t;

-- shares: a quotient of counts must not fail for the patients who have no row to count
SELECT p.sex, COUNT(*), COUNT(r.share) FROM patients p LEFT JOIN (
    SELECT patient_id, 100.0 * COUNT(days_supply) / COUNT(*) AS share FROM medications WHERE drug_id = 7 GROUP BY 1
    HAVING 100.0 * COUNT(encounter_id) / COUNT(*) > 20) r USING (patient_id)
WHERE EXISTS (
    SELECT 1 FROM encounters e JOIN (SELECT patient_id, COUNT(*) AS n FROM medications GROUP BY 1) m USING (patient_id)
    WHERE e.patient_id = p.patient_id AND 1.0 * e.dx_group / m.n > 1)
GROUP BY 1;

-- daily_charge: nor for the rows that a filter drops
SELECT COUNT(DISTINCT patient_id), MAX(charge / length_of_stay) > 5 FROM encounters WHERE length_of_stay > 0;

-- setting_before_each_fill
SELECT setting, COUNT(*) FROM (
    SELECT (SELECT e.enc_type FROM encounters e WHERE e.patient_id = m.patient_id AND e.admit_date <= m.start_date
            ORDER BY e.admit_date DESC, e.enc_type LIMIT 1) AS setting
    FROM medications m WHERE m.drug_id = 7) t
GROUP BY 1;

-- next_visit_day: was it an emergency?
SELECT COUNT(*) FROM medications m WHERE EXISTS (
    SELECT 1 FROM encounters e WHERE e.patient_id = m.patient_id AND e.enc_type = 'ED' AND e.admit_date = (
        SELECT MIN(n.admit_date) FROM encounters n WHERE n.patient_id = m.patient_id AND n.admit_date BETWEEN m.start_date + 1 AND m.start_date + 30));

-- lag_date_tiebreak
SELECT enc_type, COUNT(*) FROM (SELECT enc_type, admit_date, LAG(admit_date) OVER (PARTITION BY patient_id ORDER BY
    admit_date, encounter_id, enc_type) AS prev FROM encounters) t WHERE admit_date - prev <= 30 GROUP BY 1;

-- readmission_by_lead
WITH s AS (SELECT hospital_id, admit_date + COALESCE(length_of_stay, 0) AS discharged, LEAD(admit_date) OVER (PARTITION BY
    patient_id ORDER BY admit_date, encounter_id, hospital_id, length_of_stay) AS next_admit FROM encounters WHERE enc_type =
    'IP') SELECT hospital_id, ROUND(100.0 * SUM(CASE WHEN next_admit - discharged BETWEEN 1 AND 30 THEN 1 ELSE 0 END) /
    COUNT(*), 2) AS pct FROM s GROUP BY 1 ORDER BY 1;

-- second_visit
SELECT enc_type, COUNT(*) FROM (SELECT enc_type, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY admit_date, enc_type) AS
    n FROM encounters) t WHERE n = 2 GROUP BY 1;

-- transitions
SELECT prev, enc_type, COUNT(*) FROM (SELECT enc_type, LAG(enc_type) OVER (PARTITION BY patient_id ORDER BY admit_date,
    enc_type) AS prev FROM encounters) t GROUP BY 1, 2;

-- switching
SELECT COUNT(DISTINCT patient_id) FROM (SELECT patient_id, drug_id, LAG(drug_id) OVER (PARTITION BY patient_id ORDER BY
    start_date, drug_id) AS before FROM medications WHERE drug_id IN (7, 21)) t WHERE drug_id = 21 AND before = 7;

-- three_in_90_join
SELECT COUNT(DISTINCT patient_id) FROM (SELECT a.patient_id FROM encounters a JOIN encounters b ON b.patient_id=a.patient_id
    AND b.admit_date BETWEEN a.admit_date AND a.admit_date+90 WHERE a.enc_type='ED' AND b.enc_type='ED' GROUP BY
    a.patient_id, a.admit_date HAVING COUNT(*) >= 3) t;

-- after_discharge
SELECT COUNT(*) FROM encounters a WHERE a.enc_type = 'IP' AND EXISTS ( SELECT 1 FROM encounters b WHERE b.patient_id =
    a.patient_id AND b.enc_type = 'IP' AND b.admit_date BETWEEN a.admit_date + a.length_of_stay + 1 AND a.admit_date +
    a.length_of_stay + 30);

-- from_discharge
SELECT a.hospital_id, COUNT(DISTINCT a.patient_id) FROM encounters a JOIN encounters b ON b.patient_id = a.patient_id AND
    b.admit_date > a.admit_date AND b.admit_date - (a.admit_date + a.length_of_stay) BETWEEN 0 AND 90 WHERE a.enc_type = 'IP'
    GROUP BY 1;

-- refill_in_time
SELECT COUNT(*) FROM medications a WHERE NOT EXISTS (SELECT 1 FROM medications b WHERE b.patient_id = a.patient_id AND
    b.start_date BETWEEN a.start_date + a.days_supply - 7 AND a.start_date + a.days_supply + 7);

-- two_stays_counted
SELECT COUNT(*) FROM (
    SELECT a.patient_id FROM encounters a JOIN encounters b ON b.patient_id = a.patient_id AND b.admit_date BETWEEN a.admit_date + 1 AND a.admit_date + 365
    WHERE a.dx_group = 3 AND b.enc_type = 'IP' GROUP BY a.patient_id, a.admit_date HAVING COUNT(DISTINCT b.admit_date) >= 2) t;

-- frequent_by_self_join
SELECT COUNT(DISTINCT patient_id) FROM (SELECT a.patient_id, a.admit_date FROM encounters a JOIN encounters b ON a.patient_id
    = b.patient_id AND b.admit_date BETWEEN a.admit_date AND a.admit_date + 90 WHERE a.enc_type = 'ED' AND b.enc_type = 'ED'
    GROUP BY 1, 2 HAVING COUNT(DISTINCT b.admit_date) >= 3) t;

-- mean_days_between_pairs
SELECT count(*), avg(m.start_date - e.admit_date) FROM encounters e JOIN medications m USING (patient_id) WHERE e.dx_group =
    2 AND m.drug_id = 14 AND m.start_date BETWEEN e.admit_date AND e.admit_date + 30;

-- lines_of_therapy
WITH f AS (SELECT patient_id, drug_id, MIN(start_date) d FROM medications WHERE drug_id IN (7, 14, 21) GROUP BY 1, 2), r AS
    (SELECT *, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY d, drug_id) line FROM f), p AS (SELECT patient_id,
    MAX(CASE WHEN line = 1 THEN drug_id END) l1, MAX(CASE WHEN line = 2 THEN drug_id END) l2 FROM r GROUP BY 1) SELECT l1,
    l2, COUNT(*) FROM p GROUP BY 1, 2 ORDER BY 1, 2;

-- months_apart
SELECT COUNT(DISTINCT a.patient_id) FROM encounters a JOIN medications b ON a.patient_id = b.patient_id AND b.start_date
    BETWEEN a.admit_date + INTERVAL '3' MONTH AND a.admit_date + INTERVAL '1' YEAR WHERE a.dx_group <= 3 AND b.drug_id <= 21;

-- months_around
SELECT COUNT(*) FROM encounters a WHERE a.dx_group <= 3 AND EXISTS (SELECT 1 FROM medications b WHERE a.patient_id =
    b.patient_id AND b.start_date BETWEEN a.admit_date - INTERVAL '6' MONTH AND a.admit_date + INTERVAL '6' MONTH AND
    b.drug_id <= 21);

-- three_in_year
SELECT COUNT(DISTINCT a.patient_id) FROM encounters a WHERE a.enc_type <> 'TH' AND (SELECT COUNT(*) FROM encounters b WHERE
    b.patient_id = a.patient_id AND b.enc_type <> 'TH' AND b.admit_date BETWEEN a.admit_date AND a.admit_date + INTERVAL '1'
    YEAR) >= 3;

-- same_month
SELECT COUNT(DISTINCT a.patient_id) FROM encounters a JOIN medications b ON a.patient_id = b.patient_id AND
    DATE_TRUNC('month', b.start_date) = DATE_TRUNC('month', a.admit_date) WHERE a.dx_group <= 3 AND b.drug_id <= 21;

-- same_year
SELECT COUNT(DISTINCT a.patient_id) FROM encounters a JOIN medications b ON a.patient_id = b.patient_id AND EXTRACT(YEAR FROM
    b.start_date) = EXTRACT(YEAR FROM a.admit_date) WHERE a.dx_group <= 3 AND b.drug_id <= 21;
SELECT e.enc_type, COUNT(*) FROM encounters e WHERE e.dx_group=3 AND patient_id IN (SELECT patient_id FROM medications WHERE drug_id = 21 GROUP BY 1 HAVING SUM(days_supply) >= 60) GROUP BY 1;
SELECT COUNT(DISTINCT patient_id) FROM encounters e WHERE e.dx_group=3 AND patient_id IN (SELECT patient_id FROM medications GROUP BY 1 HAVING COUNT(DISTINCT drug_id) >= 3);
WITH f AS (SELECT patient_id, start_date, start_date - LAG(start_date) OVER (PARTITION BY patient_id, drug_id ORDER BY start_date) gap FROM medications WHERE drug_id IN (21, 14, 7)) SELECT COUNT(DISTINCT f.patient_id) FROM f JOIN encounters e ON e.patient_id=f.patient_id AND e.admit_date BETWEEN f.start_date AND f.start_date+30 WHERE gap > 6 AND e.enc_type='ED';
SELECT p.sex, COUNT(DISTINCT patient_id) FROM patients p WHERE patient_id IN (SELECT patient_id FROM medications WHERE drug_id = 21 GROUP BY 1 HAVING COUNT(*) >= 3) GROUP BY 1;
SELECT LEFT(dx_code, 1), COUNT(DISTINCT patient_id) FROM encounters WHERE dx_code BETWEEN 'C' AND 'E05' GROUP BY 1;
SELECT LEFT(dx_code, 3), COUNT(*) FROM encounters WHERE dx_code LIKE 'E04%' OR LEFT(dx_code, 4) = 'D031' GROUP BY 1;
SELECT COUNT(*) FILTER (WHERE LEFT(dx_code, 4) = 'E04'), COUNT(*) FILTER (WHERE LEFT(dx_code, 3) <= 'E04'), COUNT(*) FILTER (WHERE LEFT(dx_code, 3) > 'D031'),
    COUNT(*) FILTER (WHERE LEFT(dx_code, 2) NOT IN ('E04', 'D0', '')), COUNT(*) FILTER (WHERE LEFT(LEFT(dx_code, 4), 1) LIKE 'E0%') FROM encounters;
SELECT COUNT(*) FILTER (WHERE DATE_TRUNC('month', admit_date) = DATE '2020-01-02'), COUNT(*) FILTER (WHERE DATE_TRUNC('quarter', admit_date) <= DATE '2020-01-01'),
    COUNT(*) FILTER (WHERE admit_date + INTERVAL '1 month' = DATE '2020-02-29'), COUNT(*) FILTER (WHERE admit_date - INTERVAL '1 year' > DATE '2019-02-28') FROM encounters;
SELECT p.race, COUNT(*) FROM (SELECT c.patient_id, race, MAX(birth_year) AS y FROM (SELECT DISTINCT patient_id FROM medications) c
    LEFT JOIN patients USING (patient_id) GROUP BY 1, 2) p WHERE y IS NULL OR y > 1960 GROUP BY 1;
SELECT COUNT(*), SUM(n) FROM (SELECT admit_date, FIRST_VALUE(admit_date) OVER (PARTITION BY patient_id ORDER BY admit_date DESC) AS last,
    COUNT(charge) OVER (PARTITION BY patient_id) AS n FROM encounters WHERE dx_group <= 3) w WHERE admit_date >= last - 30;
SELECT n >= 3, COUNT(*), SUM(n), AVG(total), SUM(COALESCE(days, 0)) FROM (
    SELECT patient_id, COUNT(*) AS n, SUM(charge) AS total, SUM(length_of_stay) FILTER (WHERE enc_type = 'IP') AS days FROM encounters GROUP BY 1) t GROUP BY 1;
SELECT has_fill, SUM(total) FROM (SELECT patient_id, SUM(charge) AS total, patient_id IN (SELECT patient_id FROM medications) AS has_fill
    FROM encounters GROUP BY 1) t WHERE total IS NOT NULL GROUP BY 1;
SELECT enc_type, COUNT(*), SUM(n), SUM(total) FROM (SELECT patient_id, enc_type, COUNT(*) AS n, SUM(charge) AS total FROM encounters GROUP BY 1, 2) t GROUP BY 1;
SELECT EXTRACT(YEAR FROM t0), COUNT(*), SUM((SELECT SUM(charge) FROM encounters e WHERE e.patient_id = i.patient_id AND e.admit_date > i.t0))
    FROM (SELECT patient_id, MIN(start_date) AS t0 FROM medications GROUP BY 1) i WHERE t0 BETWEEN DATE '2019-01-01' AND DATE '2021-12-31' GROUP BY 1;
SELECT enc_type, COUNT(DISTINCT patient_id), AVG(length_of_stay), PERCENTILE_CONT(0.25) WITHIN GROUP (ORDER BY length_of_stay), COUNT(DISTINCT hospital_id) FROM encounters GROUP BY 1;
SELECT COUNT(DISTINCT patient_id), PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY admit_date) FROM encounters WHERE dx_group = 3;

-- age at the visit, from a table in which a patient can have many years of birth
SELECT CASE WHEN EXTRACT(YEAR FROM e.admit_date) - p.birth_year < 18 THEN 'child'
            WHEN EXTRACT(YEAR FROM e.admit_date) - p.birth_year < 45 THEN 'young'
            WHEN EXTRACT(YEAR FROM e.admit_date) - p.birth_year < 65 THEN 'middle' ELSE 'old' END,
       p.sex, COUNT(DISTINCT p.patient_id)
FROM patients p JOIN encounters e USING (patient_id) GROUP BY 1, 2;

-- death within a year of a stay, from the same table
SELECT COUNT(DISTINCT e.patient_id) FROM encounters e JOIN patients p USING (patient_id)
WHERE e.admit_date BETWEEN DATE '2019-01-01' AND DATE '2022-12-31' AND p.death_date - e.admit_date BETWEEN 0 AND 365;

-- a visit soon after any discharge
SELECT b.enc_type, COUNT(*) FROM encounters b WHERE EXISTS (SELECT 1 FROM encounters a
    WHERE a.patient_id = b.patient_id AND a.length_of_stay < 100 AND b.admit_date - (a.admit_date + a.length_of_stay) BETWEEN 0 AND 30)
GROUP BY 1;

-- a transfer: another hospital's stay begins on the day of a discharge, or in the next month
SELECT COUNT(*) FROM encounters a WHERE EXISTS (SELECT 1 FROM encounters b WHERE b.patient_id = a.patient_id
    AND b.hospital_id <> a.hospital_id AND b.admit_date - (a.admit_date + a.length_of_stay) BETWEEN 0 AND 30);

-- any two drugs at once
SELECT COUNT(DISTINCT a.patient_id) FROM medications a JOIN medications b USING (patient_id)
WHERE a.drug_id <> b.drug_id AND a.start_date <= b.start_date AND b.start_date < a.start_date + a.days_supply;

-- refill_gap: more than the date is moved, and the tie-breaker has many values
SELECT COUNT(*) FROM (
    SELECT start_date - LAG(start_date + days_supply) OVER (PARTITION BY patient_id ORDER BY start_date, days_supply) AS gap
    FROM medications) t WHERE gap > 30;

-- eras, with a day's fills in the order of their ends
WITH fills AS (SELECT patient_id, start_date, start_date + COALESCE(days_supply, 30) AS stop FROM medications),
covered AS (SELECT *, MAX(stop) OVER (PARTITION BY patient_id ORDER BY start_date, stop
                                      ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS covered_to FROM fills),
numbered AS (SELECT *, SUM(CASE WHEN covered_to IS NULL OR start_date > covered_to + 10 THEN 1 ELSE 0 END)
                       OVER (PARTITION BY patient_id ORDER BY start_date, stop) AS era FROM covered)
SELECT COUNT(*), SUM(days) FROM (SELECT MAX(stop) - MIN(start_date) AS days FROM numbered GROUP BY patient_id, era) eras;
SELECT COUNT(*) FILTER (WHERE longest >= 7), COUNT(*) FILTER (WHERE NOT (longest < 2)), COUNT(*) FILTER (WHERE (least_code <= 'E04') IS NULL), COUNT(*) FILTER (WHERE NOT (cheapest > 50.01)),
    COUNT(any_long), COUNT(*) FILTER (WHERE all_long), COUNT(*) FILTER (WHERE NOT any_long) FROM (
    SELECT patient_id, MAX(length_of_stay) AS longest, MIN(dx_code) AS least_code, MIN(charge) AS cheapest, BOOL_OR(length_of_stay > 2) AS any_long,
    BOOL_AND(length_of_stay > 0) AS all_long FROM encounters WHERE enc_type <> 'AV' GROUP BY 1) t;
SELECT kinds, COUNT(*), SUM(visits) FROM (SELECT s.patient_id, s.admit_date, s.enc_type, COUNT(DISTINCT e.dx_group) FILTER (WHERE e.dx_group IN (2, 3, 6)) AS kinds, COUNT(e.patient_id) AS visits
    FROM (SELECT DISTINCT patient_id, admit_date, enc_type FROM encounters) s LEFT JOIN encounters e ON e.patient_id = s.patient_id AND e.admit_date < s.admit_date GROUP BY 1, 2, 3) t GROUP BY 1;
