-- How do monthly deaths in 2020 compare with the mean of the three years before?
-- weight: 3
select extract(month from dod) as mon, sum(case when extract(year from dod) = 2020 then 1 else 0 end) as deaths_2020, round(sum(case when extract(year from dod) < 2020 then 1 else 0 end) / 3.0, 1) as baseline
from (select patient_id, min(death_date) as dod from patients group by patient_id) d where dod between '2017-01-01' and '2020-12-31' group by 1 order by 1;
