-- For how many months do people stay on endocrine therapy?
-- weight: 3
select drug_id, count(*) as n, avg(months) as mean_months, sum(case when months >= 12 then 1 else 0 end) as a_year_or_more
from (select patient_id, drug_id, (max(start_date + coalesce(days_supply, 30)) - min(start_date)) / 30.4375 as months from medications where drug_id in (2822, 4059) group by patient_id, drug_id) t group by drug_id order by drug_id;
