-- Which E62 codes are used most, and how often for admissions?
-- weight: 5
select dx_code, count(*) as encounters, sum(case when enc_type = 'IP' then 1 else 0 end) as admissions
from encounters
where dx_code like 'E62%'
group by dx_code
order by encounters desc, dx_code
limit 20;
