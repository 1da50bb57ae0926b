-- What share of antidepressant starters has 84 days of supply in the first 114, by year?
-- weight: 4
select extract(year from ipsd) as yr, count(*) as den, sum(case when days >= 84 then 1 else 0 end) as num
from (select a.patient_id, a.ipsd, sum(least(coalesce(b.days_supply, 0), a.ipsd + 114 - b.start_date)) as days
      from (select patient_id, min(start_date) as ipsd from medications where drug_id in (2567, 3804) group by patient_id) a
      inner join medications b on a.patient_id = b.patient_id and b.drug_id in (2567, 3804) and b.start_date between a.ipsd and a.ipsd + 113 group by a.patient_id, a.ipsd) t
group by 1 order by 1;
