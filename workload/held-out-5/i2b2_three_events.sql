-- weight: 2
-- How many patients had an O66 code, then drug 3335 within 30 days, then acute care 1 to 90 days after the drug?
with ev1 as (select patient_id, admit_date as start_date from encounters where dx_code like 'O66%' and admit_date >= date '2020-01-01'),
ev2 as (select patient_id, start_date from medications where drug_id in (3335)),
ev3 as (select patient_id, admit_date as start_date from encounters where enc_type in ('ED', 'IP'))
select count(distinct ev1.patient_id) as patient_num_count
from ev1
join ev2 on ev2.patient_id = ev1.patient_id and ev2.start_date >= ev1.start_date and ev2.start_date <= ev1.start_date + interval '30 days'
where exists (select 1 from ev3 where ev3.patient_id = ev2.patient_id
              and ev3.start_date > ev2.start_date and ev3.start_date <= ev2.start_date + interval '90 days');
