-- What share of new patients returns in their second and third year, by year of entry?
-- weight: 2
with e as (
  select patient_id, admit_date, min(admit_date) over (partition by patient_id) as entered
  from encounters
)
select extract(year from entered) as entry_year, count(distinct patient_id) as patients,
       round(100.0 * count(distinct case when admit_date - entered between 365 and 729 then patient_id end) / count(distinct patient_id), 1) as pct_year2,
       round(100.0 * count(distinct case when admit_date - entered between 730 and 1094 then patient_id end) / count(distinct patient_id), 1) as pct_year3
from e
where entered between date '2014-01-01' and date '2022-12-31'
group by 1
order by 1;
