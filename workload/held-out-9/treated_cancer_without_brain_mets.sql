-- How many solid tumor patients have had chemotherapy, leaving out those with brain metastases and those who have died?
-- weight: 2
select count(*) as n
from (
  (select patient_id from encounters where dx_group between 40 and 47 and admit_date >= date '2021-01-01'
   intersect
   select patient_id from medications where drug_id in (280, 287, 294, 301, 308))
  except
  select patient_id from encounters where dx_group = 88
  except
  select patient_id from patients where death_date is not null
) c;
