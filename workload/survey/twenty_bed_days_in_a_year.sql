-- How many people spent more than 20 days in hospital in fiscal 2024?
-- weight: 10
select count(patient_id) as n from (select patient_id, sum(length_of_stay) as days from encounters
  where enc_type in ('IP', 'OS') and admit_date between date '2023-10-01' and date '2024-09-30' group by patient_id) t where days > 20;
