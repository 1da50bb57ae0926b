-- weight: 5
-- Sex, race and vital status breakdowns of the patients with an N90 code.
with dx as (select distinct patient_id from encounters where dx_code like 'N90%')
select 'sex' as breakdown, p.sex as item, count(distinct p.patient_id) as item_count
from patients p where p.patient_id in (select patient_id from dx) group by p.sex
union all
select 'race', coalesce(p.race, 'unknown'), count(distinct p.patient_id)
from patients p where p.patient_id in (select patient_id from dx) group by p.race
union all
select 'vital', 'deceased', count(distinct p.patient_id)
from patients p where p.death_date is not null and p.patient_id in (select patient_id from dx)
order by 1, 2;
