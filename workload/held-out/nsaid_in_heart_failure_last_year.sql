-- How many people with heart failure before 2025 filled an NSAID in 2025?
-- weight: 11
select count(*) as n from (select distinct patient_id from encounters where dx_group = 304 and admit_date < date '2025-01-01') a
where a.patient_id in (select b.patient_id from medications b where b.drug_id = 2183 and b.start_date between date '2025-01-01' and date '2025-12-31');
