-- What share of ED visits is followed by another within three days, and how often elsewhere, by year?
-- weight: 2
with ed as (
  select admit_date, hospital_id,
         lead(admit_date) over w as next_date, lead(hospital_id) over w as next_hospital
  from encounters
  where enc_type = 'ED'
  window w as (partition by patient_id order by admit_date, hospital_id, encounter_id)
)
select extract(year from admit_date) as yr, count(*) as visits,
       count(*) filter (where next_date - admit_date <= 3) as returns_72h,
       count(*) filter (where next_date - admit_date <= 3 and next_hospital <> hospital_id) as returns_elsewhere,
       round(100.0 * count(*) filter (where next_date - admit_date <= 3) / count(*), 2) as pct_returned
from ed
where admit_date between date '2020-01-01' and date '2025-12-31'
group by 1
order by 1;
