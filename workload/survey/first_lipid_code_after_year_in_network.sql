-- How many people's first lipid code came at least a year after their first visit?
-- weight: 12
select count(*) as incident from (select patient_id, min(admit_date) as first_any from encounters group by patient_id) a,
  (select patient_id, min(admit_date) as first_dx from encounters where dx_group = 520 group by patient_id) b where a.patient_id = b.patient_id and (first_dx - first_any) / 365.25 >= 1;
