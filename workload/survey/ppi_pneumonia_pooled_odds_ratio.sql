-- Mantel-Haenszel odds ratio of pneumonia for proton pump inhibitor users, over strata of sex and
-- age.
-- weight: 1
with pt as (select patient_id, max(sex) as sex, floor(min(birth_year) / 20.0) as band from patients group by patient_id),
fl as (select pt.*, case when patient_id in (select patient_id from medications where drug_id = 2737 and start_date < '2022-01-01') then 1 else 0 end as x,
              case when patient_id in (select patient_id from encounters where dx_group = 88 and admit_date >= '2022-01-01') then 1 else 0 end as y from pt),
st as (select sex, band, sum(x * y) as a, sum(x * (1 - y)) as b, sum((1 - x) * y) as c, sum((1 - x) * (1 - y)) as d, count(*) as n from fl group by sex, band)
select sum(a) as exposed_cases, round(sum(1.0 * a * d / n) / nullif(sum(1.0 * b * c / n), 0), 3) as or_mh from st;
