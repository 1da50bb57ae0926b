-- How many tamoxifen users filled some other drug within 60 days of a tamoxifen fill?
-- weight: 10
SELECT COUNT(DISTINCT t.patient_id) FROM medications t JOIN medications o ON o.patient_id = t.patient_id AND o.drug_id <> t.drug_id WHERE t.drug_id = 2822 AND o.start_date - t.start_date BETWEEN -60 AND 60;
