-- In survivors starting drug 861, how does the acute visit rate in risk windows compare with the control window?
-- weight: 1
with windows (label, lo, hi) as (
  values ('1 control', -365, -31), ('2 pre-exposure', -30, -1), ('3 early risk', 1, 30), ('4 late risk', 31, 90), ('5 after', 91, 365)
), exposed as (
  select patient_id, min(start_date) as t0
  from medications where drug_id = 861
  group by patient_id
  having min(start_date) between date '2014-01-01' and date '2024-12-31'
), eligible as (
  select x.* from exposed x
  where (select min(admit_date) from encounters e where e.patient_id = x.patient_id) <= x.t0 - 365
    and not exists (select 1 from patients p where p.patient_id = x.patient_id and p.death_date <= x.t0 + 365)
), events as (
  select distinct x.patient_id, e.admit_date - x.t0 as rel_day
  from eligible x join encounters e on e.patient_id = x.patient_id
  where e.enc_type in ('ED', 'IP', 'OS') and e.admit_date between x.t0 - 365 and x.t0 + 365
)
select w.label, count(ev.patient_id) as events, count(distinct ev.patient_id) as patients,
       round(36525.0 * count(ev.patient_id) / ((w.hi - w.lo + 1) * (select count(*) from eligible)), 1) as per_100_py
from windows w
left join events ev on ev.rel_day between w.lo and w.hi
group by w.label, w.lo, w.hi
order by w.label;
