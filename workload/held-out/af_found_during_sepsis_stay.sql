-- How many people had their first fibrillation code during a sepsis stay or in the month after it?
-- weight: 10
select count(distinct s.patient_id) as n from encounters s
inner join (select patient_id, min(admit_date) as af_dt from encounters where dx_group = 515 group by patient_id) a on s.patient_id = a.patient_id
where s.dx_group = 186 and a.af_dt between s.admit_date and s.admit_date + coalesce(s.length_of_stay, 0) + 30;
