-- What are the quartiles of the charge per encounter in each care setting in 2025?
select enc_type, count(*) as n,
       percentile_disc(0.25) within group (order by charge) as q1,
       percentile_disc(0.5) within group (order by charge) as q2,
       percentile_disc(0.75) within group (order by charge) as q3
from encounters
where charge is not null and admit_date >= '2025-01-01' and admit_date < '2026-01-01'
group by enc_type
order by enc_type;
