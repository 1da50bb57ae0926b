-- For how many people was the latest asthma visit an emergency or an admission?
-- weight: 10
select count(distinct a.patient_id) as n from encounters a
inner join (select patient_id, max(admit_date) as last_dt from encounters where dx_group = 201 group by patient_id) b on a.patient_id = b.patient_id and a.admit_date = b.last_dt
where a.dx_group = 201 and a.enc_type in ('ED', 'IP');
