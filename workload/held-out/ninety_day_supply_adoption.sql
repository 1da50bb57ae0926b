-- What share of chronic drug fills is for 90 days or more, by hospital, before and after March
-- 2020?
-- weight: 4
select hospital_id, avg(case when start_date < '2020-03-15' then long_fill end) as share_before, avg(case when start_date >= '2020-03-15' then long_fill end) as share_after
from (select hospital_id, start_date, case when days_supply >= 90 then 1.0 when days_supply is not null then 0.0 end as long_fill from medications where drug_id in (861, 2098, 3335, 1714, 2951)) t group by hospital_id order by hospital_id;
