-- What is the mean age at first stroke, by race?
-- weight: 4
select race, count(*) as n, round(avg(age), 1) as mean_age, round(stddev_samp(age)::numeric, 1) as sd_age
from (select distinct a.patient_id, b.race, extract(year from a.dt) - b.birth_year as age
      from (select patient_id, min(admit_date) as dt from encounters where dx_group = 510 group by patient_id) a, patients b
      where a.patient_id = b.patient_id) t
group by race order by race;
