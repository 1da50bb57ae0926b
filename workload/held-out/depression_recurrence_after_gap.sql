-- How many people came back for depression after more than a year without a visit for it?
-- weight: 10
select count(*) as n from (select patient_id, max(gap) as maxgap from (select patient_id, lead(admit_date) over (partition by patient_id order by admit_date) - admit_date as gap from encounters where dx_group = 412) a group by patient_id) b where maxgap > 365;
