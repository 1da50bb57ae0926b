-- How many people on an anticoagulant before a first bleed filled one again afterwards?
-- weight: 3
WITH b AS (SELECT patient_id, MIN(admit_date) AS d FROM encounters WHERE dx_group = 402 GROUP BY 1),
x AS (SELECT b.patient_id, b.d - MAX(m.start_date) FILTER (WHERE m.start_date < b.d) AS since, MIN(m.start_date) FILTER (WHERE m.start_date >= b.d) - b.d AS wait
      FROM b JOIN medications m USING (patient_id) WHERE m.drug_id IN (1799, 3036) GROUP BY b.patient_id, b.d)
SELECT COUNT(*) AS on_drug, COUNT(wait) AS resumed, AVG(wait) AS mean_days FROM x WHERE since <= 180;
