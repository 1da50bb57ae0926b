-- After a first overdose, how many have a visit in 14 days, and two more in the 34 after that?
-- weight: 4
with i as (select patient_id, min(admit_date) as d0 from encounters where dx_group = 500 group by patient_id),
a as (select i.patient_id, min(e.admit_date) as d1 from i left join encounters e on i.patient_id = e.patient_id and e.enc_type in ('AV', 'TH') and e.admit_date between d0 + 1 and d0 + 14 group by i.patient_id),
b as (select a.patient_id, d1, count(e.encounter_id) as k from a left join encounters e on a.patient_id = e.patient_id and e.admit_date between d1 + 1 and d1 + 34 group by a.patient_id, d1)
select count(*) as den, count(d1) as initiated, sum(case when k >= 2 then 1 else 0 end) as engaged from b;
