-- How many SSRI users are at hospitals that record the days of supply for nine fills in ten?
-- weight: 10
select count(distinct patient_id) as n from medications where drug_id = 2567 and hospital_id in (select hospital_id from medications group by hospital_id having count(days_supply) >= 0.9 * count(*));
