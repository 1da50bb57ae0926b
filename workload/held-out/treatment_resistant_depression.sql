-- How many people with depression moved through both antidepressants, or added an antipsychotic to
-- one?
-- weight: 3
WITH r AS (SELECT patient_id, COUNT(DISTINCT drug_id) FILTER (WHERE drug_id IN (2567, 3804)) AS ads, MIN(start_date) FILTER (WHERE drug_id IN (2567, 3804)) AS first_ad, MAX(start_date) FILTER (WHERE drug_id IN (433, 1670)) AS last_ap FROM medications GROUP BY patient_id),
d AS (SELECT patient_id FROM encounters WHERE dx_group IN (412, 181) GROUP BY patient_id HAVING BOOL_AND(dx_group = 412))
SELECT COUNT(*) AS treated, COUNT(*) FILTER (WHERE ads = 2 OR last_ap > first_ad + 28) AS resistant FROM d JOIN r USING (patient_id) WHERE ads > 0;
