-- How many people with a recent asthma visit could be reached through a named provider and a known
-- postal area?
-- weight: 10
select count(distinct t1.patient_id) as n from encounters t1 left join patients t2 on (t1.patient_id = t2.patient_id) and (t1.hospital_id = t2.hospital_id)
where t1.dx_group = 201 and t1.admit_date >= '2024-07-01' and nullif(t1.provider_id, 0) is not null and coalesce(t2.zip3, 0) not in (0, 999) and t2.death_date is null;
