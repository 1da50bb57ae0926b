-- How long is the interval between outpatient visits for the same chronic condition?
-- weight: 2
select dx_group, count(*) as intervals, round(avg(gap), 1) as mean_days,
       percentile_cont(0.5) within group (order by gap) as median_days,
       round(100.0 * avg(case when gap > 180 then 1 else 0 end), 1) as pct_over_180
from (
  select dx_group, admit_date - lag(admit_date) over (partition by patient_id, dx_group order by admit_date) as gap
  from encounters
  where enc_type in ('AV', 'TH') and dx_group in (98, 309, 520, 201) and admit_date between '2019-01-01' and '2025-12-31'
) g
where gap > 0
group by dx_group
order by dx_group;
