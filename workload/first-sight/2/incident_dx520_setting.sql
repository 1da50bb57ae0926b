-- In which setting do incident group 520 cases present, given a year of prior history, and at what age?
-- weight: 2
with first_dx as (
  select distinct on (patient_id) patient_id, admit_date, enc_type
  from encounters where dx_group = 520
  order by patient_id, admit_date, enc_type
)
select f.enc_type, count(*) as cases,
       round(avg(extract(year from f.admit_date) - b.birth_year), 1) as mean_age
from first_dx f
join (select patient_id, min(birth_year) as birth_year from patients group by 1) b on b.patient_id = f.patient_id
where f.admit_date between date '2019-01-01' and date '2025-12-31'
  and exists (select 1 from encounters h where h.patient_id = f.patient_id and h.admit_date <= f.admit_date - interval '1 year')
group by f.enc_type
order by f.enc_type;
