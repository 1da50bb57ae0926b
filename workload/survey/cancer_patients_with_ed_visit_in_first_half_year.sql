-- How many people had one, or two or more, emergency visits in the half year after a first cancer
-- code?
-- weight: 11
select case when k = 1 then 'one' else 'two or more' end as ed_visits, count(*) as n from (select a.patient_id, count(*) as k
  from encounters a, (select patient_id, min(admit_date) as dt from encounters where dx_code like 'S8%' group by patient_id) b
  where a.patient_id = b.patient_id and a.enc_type = 'ED' and a.admit_date > b.dt and a.admit_date <= b.dt + 180 group by a.patient_id) t group by 1;
