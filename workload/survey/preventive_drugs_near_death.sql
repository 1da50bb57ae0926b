-- How many people filled a statin or metformin in their last 90 days of life?
-- weight: 10
select count(distinct d.patient_id) as n from (select * from patients where death_date is not null) d inner join medications r on d.patient_id = r.patient_id
where r.drug_id in (1714, 2951, 3335) and r.start_date between d.death_date - 90 and d.death_date;
