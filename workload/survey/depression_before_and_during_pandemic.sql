-- How many people had depression visits both in the year before the pandemic and in its first year?
-- weight: 10
select count(*) as n from
 (select patient_id, sum(case when admit_date between '2019-03-15' and '2020-03-14' then 1 else 0 end) as pre,
                     sum(case when admit_date between '2020-03-15' and '2021-03-14' then 1 else 0 end) as post
  from encounters where dx_group = 412 group by patient_id) t
where pre > 0 and post > 0;
