-- How many people seen in 2025 have had diabetes for under five, five to ten, or more years?
-- weight: 11
select case when yrs < 5 then 'a <5' when yrs < 10 then 'b 5-9' else 'c 10+' end as duration, count(*) as n
from (select patient_id, (date '2025-12-31' - min(admit_date)) / 365.25 as yrs from encounters where dx_group = 309 group by patient_id) d
where exists (select 1 from encounters e where e.patient_id = d.patient_id and extract(year from e.admit_date) = 2025) group by 1 order by 1;
