-- weight: 5
-- How many patients had clinic or telehealth visits for group 304 on three or more days since 2023?
select count(*) as n
from (select patient_id from encounters
      where dx_group = 304 and enc_type in ('AV', 'TH') and admit_date >= date '2023-01-01'
      group by patient_id
      having count(distinct admit_date) >= 3) x;
