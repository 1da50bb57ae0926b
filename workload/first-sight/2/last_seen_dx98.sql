-- In which year were patients with diagnosis group 98 last seen for any reason?
-- weight: 5
select extract(year from last_visit) as last_year, count(*) as patients
from (select patient_id, max(admit_date) as last_visit
      from encounters
      where admit_date <= date '2025-12-31'
      group by patient_id
      having sum(case when dx_group = 98 then 1 else 0 end) > 0) x
group by 1
order by 1;
