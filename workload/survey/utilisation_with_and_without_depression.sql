-- Do people with diabetes use more care when they also have depression?
-- weight: 4
select dep, count(*) as n, avg(av) as clinic, avg(ed) as emergency, avg(ip) as inpatient from (
  select patient_id, max(case when dx_group = 412 then 'Y' else 'N' end) as dep, sum(case when enc_type = 'AV' and admit_date >= '2024-01-01' then 1 else 0 end) as av,
         sum(case when enc_type = 'ED' and admit_date >= '2024-01-01' then 1 else 0 end) as ed, sum(case when enc_type = 'IP' and admit_date >= '2024-01-01' then 1 else 0 end) as ip
  from encounters where patient_id in (select patient_id from encounters where dx_group = 309) group by patient_id) t group by dep order by dep;
