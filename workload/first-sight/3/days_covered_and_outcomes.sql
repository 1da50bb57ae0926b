-- Is the proportion of days covered in the first 180 days of treatment for group 98 or 309 related to admission or death in the next year?
-- weight: 1
with fills as (
  select patient_id, start_date, max(coalesce(days_supply, 30)) as supply
  from medications where drug_id in (861, 2098, 3335, 477)
  group by patient_id, start_date
), seq as (
  select *, first_value(start_date) over (partition by patient_id order by start_date) as t0,
            lead(start_date) over (partition by patient_id order by start_date) as next_fill
  from fills
), pdc as (
  select patient_id, t0,
         sum(least(start_date + supply, coalesce(next_fill, t0 + 180), t0 + 180) - start_date) as covered
  from seq
  where start_date < t0 + 180 and t0 between date '2015-01-01' and date '2024-06-30'
  group by patient_id, t0
), cohort as (
  select p.*, v.died,
         (select count(*) from encounters e
          where e.patient_id = p.patient_id and e.enc_type = 'IP' and e.admit_date between p.t0 + 180 and p.t0 + 544) as stays
  from pdc p
  join (select patient_id, min(death_date) as died from patients group by patient_id) v on v.patient_id = p.patient_id
  where (v.died is null or v.died >= p.t0 + 180)
    and exists (select 1 from encounters d where d.patient_id = p.patient_id and d.dx_group in (98, 309) and d.admit_date <= p.t0)
)
select case when covered >= 144 then 'high' when covered >= 72 then 'partial' else 'low' end as adherence,
       count(*) as patients, round(avg(covered) / 180, 2) as mean_pdc, sum(stays) as admissions,
       round(100.0 * count(*) filter (where stays > 0 or died <= t0 + 544) / count(*), 1) as pct_admitted_or_died
from cohort
group by 1
order by 1;
