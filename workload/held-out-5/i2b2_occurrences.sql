-- weight: 5
-- How many adults have more than one J54 code and at least one admission?
select count(distinct p.patient_id) as patient_num_count
from patients p
where p.birth_year <= 2007
  and p.patient_id in (select f.patient_id from encounters f where f.dx_code like 'J54%' group by f.patient_id having count(*) > 1)
  and p.patient_id in (select v.patient_id from encounters v where v.enc_type = 'IP');
