-- How many people were admitted at least twice for heart failure since 2020?
-- weight: 14
select count(*) as n_pts
from (select patient_id, count(distinct encounter_id) as n_adm
      from encounters
      where enc_type = 'IP' and dx_group = 304 and admit_date >= date '2020-01-01'
      group by patient_id
      having count(distinct encounter_id) >= 2) as a;
