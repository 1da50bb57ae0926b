-- Are fracture stays shorter with providers who admit more people?
-- weight: 3
with vol as (select provider_id, count(*) as n from encounters where enc_type = 'IP' and provider_id is not null group by provider_id)
select case when vol.n < 20 then '1 low' when vol.n < 100 then '2 middle' else '3 high' end as volume, count(*) as stays, round(avg(e.length_of_stay), 2) as mean_los
from encounters e inner join vol on e.provider_id = vol.provider_id where e.enc_type = 'IP' and e.dx_group = 505 group by 1 order by 1;
