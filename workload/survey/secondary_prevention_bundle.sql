-- After a first infarction, what share gets each of three drugs within 90 days, by year?
-- weight: 4
select yr, count(*) as n, avg(statin) as statin, avg(bb) as beta_blocker, avg(ap) as antiplatelet from (
  select i.patient_id, extract(year from i.dt) as yr, max(case when drug_id in (1714, 2951) then 1 else 0 end) as statin, max(case when drug_id in (647, 562) then 1 else 0 end) as bb, max(case when drug_id = 3505 then 1 else 0 end) as ap
  from (select patient_id, min(admit_date) as dt from encounters where dx_group = 299 group by patient_id) i left join medications m on i.patient_id = m.patient_id and m.start_date between i.dt and i.dt + 90 group by 1, 2) t
where yr between 2016 and 2025 group by yr order by yr;
