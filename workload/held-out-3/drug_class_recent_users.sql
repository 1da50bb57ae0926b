-- weight: 9
-- How many patients filled drug 1714 or 2951 since 2023?
select count(distinct patient_id) from medications where drug_id in (1714, 2951) and start_date >= '2023-01-01';
