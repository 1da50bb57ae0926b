-- How many visits and different diagnoses do people have in the half year before a first cancer
-- code?
-- weight: 3
select count(*) as n, avg(visits) as mean_visits, avg(dxs) as mean_diagnoses, avg(provs) as mean_providers from (
  select c.patient_id, count(distinct e.admit_date) as visits, count(distinct e.dx_group) as dxs, count(distinct e.provider_id) as provs
  from (select patient_id, min(admit_date) as dt from encounters where dx_group = 397 group by patient_id) c left join encounters e on c.patient_id = e.patient_id and e.admit_date >= c.dt - 182 and e.admit_date < c.dt group by c.patient_id) t;
