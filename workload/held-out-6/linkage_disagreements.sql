-- Among people known to several hospitals, how often do the hospitals disagree on demographics?
-- weight: 1
select count(*) as linked_people,
       count(*) filter (where birth_years > 1) as birth_year_conflicts,
       count(*) filter (where sexes > 1) as sex_conflicts,
       count(*) filter (where races > 1) as race_conflicts
from (select patient_id, count(distinct birth_year) as birth_years,
             count(distinct sex) as sexes, count(distinct race) as races
      from patients
      group by patient_id
      having count(distinct hospital_id) > 1) x;
