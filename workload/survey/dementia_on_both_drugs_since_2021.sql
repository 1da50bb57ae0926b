-- How many people have had both dementia drugs since 2021?
-- weight: 10
select count(distinct patient_id) as n from medications where drug_id = 1201 and start_date >= '2021-01-01' and patient_id in (select patient_id from medications where drug_id = 2438 and start_date >= '2021-01-01');
