-- How far apart are consecutive deliveries?
-- weight: 3
select case when gap < 540 then 'under 18 months' when gap < 1825 then '18-59 months' else '5 years or more' end as spacing, count(*) as n from (
  select a.patient_id, a.admit_date, min(b.admit_date) - a.admit_date as gap from encounters a, encounters b where a.patient_id = b.patient_id and a.dx_group = 289 and b.dx_group = 289 and a.enc_type = 'IP' and b.admit_date > a.admit_date + 200 group by a.patient_id, a.admit_date) t group by 1 order by 1;
