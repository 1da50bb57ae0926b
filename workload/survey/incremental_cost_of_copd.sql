-- What does COPD add to 2024's charges, against people of the same sex, age band and comorbidity?
-- weight: 1
with u as (select patient_id, max(case when dx_group = 196 then 1 else 0 end) as copd, least(count(distinct case when dx_group in (98, 309, 304, 407) then dx_group end), 2) as com,
                  coalesce(sum(case when admit_date >= '2024-01-01' then charge end), 0) as cost from encounters where admit_date between '2022-01-01' and '2024-12-31' group by patient_id),
s as (select sex, band, com, sum(copd) as cases, avg(case when copd = 1 then cost end) - avg(case when copd = 0 then cost end) as diff
      from u join (select patient_id, min(sex) as sex, floor(min(birth_year) / 15.0) as band from patients group by patient_id) p on u.patient_id = p.patient_id group by sex, band, com)
select sum(cases) as matched, round(sum(cases * diff) / sum(cases), 0) as extra_cost from s where diff is not null;
