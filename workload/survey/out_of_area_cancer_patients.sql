-- How many people with cancer come from outside the region, or from an unknown place?
-- weight: 10
select case when zip3 is null or zip3 in (0, 999) then 'unknown' when zip3 not between 219 and 276 then 'outside' else 'inside' end as area, count(distinct patient_id) as n
from patients where patient_id in (select patient_id from encounters where dx_code between 'S54' and 'S9099') group by 1 order by 1;
