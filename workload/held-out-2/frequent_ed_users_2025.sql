-- How many patients had four or more emergency visits in 2025?
-- weight: 5
select count(*) as frequent_users
from (select patient_id from encounters
      where enc_type = 'ED' and extract(year from admit_date) = 2025
      group by patient_id having count(distinct encounter_id) >= 4) u;
