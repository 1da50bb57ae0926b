-- weight: 1
-- Acute care and its charges in the second year on drug 1714 or 2951, by the proportion of days covered in the first.
with fills as (
  select patient_id, start_date, max(coalesce(days_supply, 30)) as supply
  from medications where drug_id in (1714, 2951) group by 1, 2
), seq as (
  select *, min(start_date) over (partition by patient_id) as t0,
         lead(start_date) over (partition by patient_id order by start_date) as next_fill
  from fills
), pdc as (
  select patient_id, t0, sum(least(start_date + supply, coalesce(next_fill, t0 + 365), t0 + 365) - start_date) as covered
  from seq
  where start_date < t0 + 365 and t0 between date '2016-01-01' and date '2023-12-31'
  group by 1, 2
), year2 as (
  select c.patient_id, c.covered, count(*) filter (where e.enc_type = 'ED') as ed,
         count(*) filter (where e.enc_type = 'IP') as ip, coalesce(sum(e.charge), 0) as charges
  from pdc c
  left join encounters e on e.patient_id = c.patient_id and e.enc_type in ('ED', 'IP')
                        and e.admit_date >= c.t0 + 365 and e.admit_date < c.t0 + 730
  where not exists (select 1 from patients p where p.patient_id = c.patient_id and p.death_date < c.t0 + 365)
  group by 1, 2
)
select case when covered >= 292 then '3 high' when covered >= 146 then '2 partial' else '1 low' end as adherence,
       count(*) as patients, ROUND(CAST(avg(covered / 365.0) AS NUMERIC(24, 10)), 3) as mean_pdc,
       ROUND(CAST(100.0 * sum(ed) / count(*) AS NUMERIC(24, 10)), 1) as ed_per_100,
       count(*) filter (where ip > 0) as admitted, ROUND(CAST(avg(charges) AS NUMERIC(24, 10)), 0) as mean_charges
from year2
group by 1
order by 1;
