-- What share of ED visits are followed by another within three days, by quarter?
with ed as (
  select admit_date, lead(admit_date) over (partition by patient_id order by admit_date) as next_visit
  from (select distinct patient_id, admit_date from encounters where enc_type = 'ED') v
)
select date_trunc('quarter', admit_date)::date as qtr, count(*) as visits,
       round(100.0 * sum(case when next_visit <= admit_date + 3 then 1 else 0 end) / count(*), 2) as return_pct
from ed
where admit_date >= '2023-01-01' and admit_date < '2026-01-01'
group by 1
order by 1;
