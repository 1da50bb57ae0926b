-- What share of the people seen each year had depression?
-- weight: 5
select a.yr, a.denom, coalesce(b.num, 0) as num, round(100.0 * coalesce(b.num, 0) / a.denom, 2) as pct
from (select extract(year from admit_date) as yr, count(distinct patient_id) as denom from encounters group by 1) a
left join (select extract(year from admit_date) as yr, count(distinct patient_id) as num from encounters where dx_group = 412 group by 1) b on a.yr = b.yr
where a.yr between 2012 and 2025 order by a.yr;
