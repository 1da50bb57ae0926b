-- Visits and charges per person in each quarter from two years before to two years after a first
-- dementia code.
-- weight: 1
with c as (select patient_id, min(admit_date) as t0 from encounters where dx_group = 78 group by patient_id having min(admit_date) between '2014-01-01' and '2023-12-31'),
grid as (select c.patient_id, c.t0, cast(q as integer) as q from c cross join generate_series(-8, 7) as g (q)
         where not exists (select 1 from patients p where p.patient_id = c.patient_id and p.death_date < c.t0 + cast(q as integer) * 91))
select q, count(distinct grid.patient_id) as alive, count(e.encounter_id) as visits, sum(e.charge) as charges
from grid left join encounters e on e.patient_id = grid.patient_id and e.admit_date >= t0 + q * 91 and e.admit_date < t0 + (q + 1) * 91 group by q order by q;
