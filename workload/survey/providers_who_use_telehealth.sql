-- What share of active providers gave any telehealth in each year?
-- weight: 3
select extract(year from admit_date) as yr, count(distinct provider_id) as active, count(distinct case when enc_type = 'TH' then provider_id end) as tele from encounters where admit_date between '2019-01-01' and '2025-12-31' and enc_type in ('AV', 'TH') group by 1 order by 1;
