-- What are each hospital's three leading reasons for admission since 2023, and their share?
-- weight: 2
select hospital_id, pos, dx_group, stays, round(100.0 * stays / total, 1) as pct
from (
  select hospital_id, dx_group, count(*) as stays,
         sum(count(*)) over (partition by hospital_id) as total,
         row_number() over (partition by hospital_id order by count(*) desc, dx_group) as pos
  from encounters
  where enc_type = 'IP' and admit_date >= date '2023-01-01'
  group by hospital_id, dx_group
) r
where pos <= 3
order by hospital_id, pos;
