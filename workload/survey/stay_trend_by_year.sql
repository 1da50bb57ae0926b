-- How has mean length of stay moved, leaving out implausible stays?
-- weight: 5
select extract(year from admit_date) as yr, count(length_of_stay) as n, round(avg(length_of_stay), 2) as alos, sum(case when length_of_stay > 14 then 1 else 0 end) as over_two_weeks
from encounters where enc_type = 'IP' and length_of_stay between 0 and 180 and admit_date between '2012-01-01' and '2025-12-31' group by 1 order by 1;
