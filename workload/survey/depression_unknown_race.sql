-- For how many people with depression does no hospital know the race?
-- weight: 10
select count(*) as n from (select a.patient_id, count(b.race) as known from (select distinct patient_id from encounters where dx_group = 412) a left join patients b on a.patient_id = b.patient_id group by a.patient_id) t where known = 0;
