-- How are diabetes and depression associated among patients seen since 2023?
-- weight: 1
select diabetes, depression, count(*) as patients
from (select patient_id, bool_or(dx_group = 3) as diabetes, bool_or(dx_group = 9) as depression
      from encounters
      where admit_date >= date '2023-01-01'
      group by patient_id) flags
group by diabetes, depression
order by diabetes, depression;
