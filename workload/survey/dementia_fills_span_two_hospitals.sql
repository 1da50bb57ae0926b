-- How many people filled a dementia drug at more than one hospital?
-- weight: 10
select count(distinct a.patient_id) as n from medications a where a.drug_id in (1201, 2438) and exists (select 1 from medications b where b.patient_id = a.patient_id and b.drug_id in (1201, 2438) and b.hospital_id > a.hospital_id);
