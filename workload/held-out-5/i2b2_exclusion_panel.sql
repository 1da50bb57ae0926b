-- weight: 5
-- How many patients have a Y70 code since 2022, excluding anyone with a D86 or D66 code?
select count(*) as patient_num_count
from ((select patient_id from encounters where dx_code like 'Y70%' and admit_date >= date '2022-01-01')
      except
      (select patient_id from encounters where dx_code like 'D86%' or dx_code like 'D66%')) dx;
