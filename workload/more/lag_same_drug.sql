SELECT count(*) FROM (SELECT start_date - lag(start_date) OVER (PARTITION BY patient_id, drug_id ORDER BY start_date) gap FROM medications WHERE drug_id IN (7, 14, 21)) t WHERE gap > 90
