-- weight: 5
-- How many patients had their first group 98 diagnosis before some group 186 diagnosis?
select count(distinct ev1.patient_id) as patient_num_count
from (select patient_id, min(admit_date) as temporal_start_date from encounters where dx_group = 98 group by patient_id) ev1
join (select patient_id, admit_date as temporal_start_date from encounters where dx_group = 186) ev2
  on ev1.patient_id = ev2.patient_id and ev1.temporal_start_date < ev2.temporal_start_date;
