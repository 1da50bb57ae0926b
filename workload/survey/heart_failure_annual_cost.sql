-- What did a person with heart failure cost in 2024?
-- weight: 3
select count(*) as n, avg(tot) as mean_cost, stddev(tot) as sd_cost
from (select a.patient_id, sum(coalesce(b.charge, 0)) as tot
      from (select distinct patient_id from encounters where dx_group = 304 and admit_date < '2024-01-01') a
      left join encounters b on a.patient_id = b.patient_id and b.admit_date between '2024-01-01' and '2024-12-31'
      group by a.patient_id) c;
