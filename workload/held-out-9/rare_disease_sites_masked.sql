-- How many patients with one of the rare sarcoma codes does each hospital have, with counts under 11 masked?
-- weight: 2
select hospital_id,
       case when count(distinct patient_id) < 11 then '<11' else cast(count(distinct patient_id) as varchar) end as patients
from encounters
where dx_code in ('Q201', 'Q202', 'Q203', 'R211', 'R212', 'S221')
  and admit_date >= date '2019-01-01'
group by hospital_id
order by hospital_id;
