-- How often do hospitals that share a patient disagree on birth year, sex or race?
-- weight: 1
select count(*) as shared_patients,
       count(*) filter (where birth_years > 1) as birth_year_conflicts,
       count(*) filter (where sexes > 1) as sex_conflicts,
       count(*) filter (where races > 1) as race_conflicts
from (select patient_id, count(distinct birth_year) as birth_years, count(distinct sex) as sexes, count(distinct race) as races
      from patients group by patient_id having count(*) > 1) s;
