-- How were 2025's emergency visits spread between occasional and frequent users?
-- weight: 2
select case when visits = 1 then '1' when visits <= 3 then '2-3'
            when visits <= 9 then '4-9' else '10+' end as visit_band,
       count(*) as patients, sum(visits) as total_visits, sum(charges) as total_charges
from (select patient_id, count(*) as visits, sum(charge) as charges
      from encounters
      where enc_type = 'ED' and admit_date between date '2025-01-01' and date '2025-12-31'
      group by patient_id) u
group by 1
order by min(visits);
