-- How has the ratio of observation stays to short admissions moved, by fiscal year?
-- weight: 4
select extract(year from admit_date + interval '3 months') as fy, sum(case when enc_type = 'OS' then 1 else 0 end) as obs,
       round(sum(case when enc_type = 'OS' then 1.0 else 0 end) / nullif(sum(case when enc_type = 'IP' and length_of_stay < 2 then 1 else 0 end), 0), 2) as ratio
from encounters where enc_type in ('OS', 'IP') and admit_date between '2015-10-01' and '2025-09-30' group by 1 order by 1;
