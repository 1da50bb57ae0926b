-- How many 90-day readmissions go to a different hospital, by year?
-- weight: 1
with stays as (
  select hospital_id, admit_date,
         lag(admit_date + length_of_stay) over w as previous_discharge,
         lag(hospital_id) over w as previous_hospital
  from encounters
  where enc_type = 'IP'
  window w as (partition by patient_id order by admit_date, encounter_id)
)
select cast(extract(year from admit_date) as integer) as yr, count(*) as readmissions,
       count(*) filter (where hospital_id <> previous_hospital) as to_another_hospital
from stays
where admit_date - previous_discharge between 1 and 90
group by 1
order by 1;
