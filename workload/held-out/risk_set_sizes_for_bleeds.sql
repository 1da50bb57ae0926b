-- For anticoagulant users with a bleed, how many others who started in the same year were still at
-- risk that day?
-- weight: 1
WITH u AS (SELECT patient_id, MIN(start_date) AS t0 FROM medications WHERE drug_id IN (1799, 3036) GROUP BY 1),
f AS (SELECT u.patient_id, t0, MIN(CASE WHEN dx_group = 402 AND admit_date > t0 THEN admit_date END) AS ev, MAX(admit_date) AS seen FROM u JOIN encounters USING (patient_id) GROUP BY 1, 2),
s AS (SELECT c.patient_id, COUNT(k.patient_id) AS controls FROM f c LEFT JOIN f k ON EXTRACT(YEAR FROM k.t0) = EXTRACT(YEAR FROM c.t0) AND k.patient_id <> c.patient_id AND c.ev BETWEEN k.t0 AND COALESCE(k.ev, k.seen) WHERE c.ev IS NOT NULL GROUP BY 1)
SELECT COUNT(*) AS cases, COUNT(*) FILTER (WHERE controls >= 4) AS with_four_controls, AVG(controls) AS mean_risk_set FROM s;
