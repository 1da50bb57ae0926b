-- weight: 5
-- How many patients have any of six listed E42 and E22 codes?
select count(distinct patient_num) as patient_num_count
from (select f.patient_id as patient_num from encounters f where f.dx_code in ('E42', 'E420', 'E421', 'E423') group by f.patient_id
      union all
      select f.patient_id as patient_num from encounters f where f.dx_code in ('E220', 'E221') group by f.patient_id) t;
