-- By diagnosing hospital, how many group 98 patients were linked to care, treated, refilled and retained?
-- weight: 1
with dx as (
  select distinct on (patient_id) patient_id, hospital_id, admit_date as dx_date
  from encounters where dx_group = 98
  order by patient_id, admit_date, hospital_id
), cohort as (
  select * from dx
  where dx_date between date '2017-01-01' and date '2023-12-31'
    and not exists (select 1 from patients p where p.patient_id = dx.patient_id and p.death_date < dx.dx_date + 730)
), visits as (
  select c.patient_id,
         bool_or(e.admit_date <= c.dx_date + 90) as linked,
         bool_or(e.admit_date > c.dx_date + 365) as retained
  from cohort c join encounters e on e.patient_id = c.patient_id
  where e.enc_type in ('AV', 'TH') and e.admit_date > c.dx_date and e.admit_date <= c.dx_date + 730
  group by c.patient_id
), fills as (
  select c.patient_id, count(distinct m.start_date) as n
  from cohort c join medications m on m.patient_id = c.patient_id
  where m.drug_id in (861, 2098) and m.start_date between c.dx_date and c.dx_date + 365
  group by c.patient_id
)
select c.hospital_id, count(*) as diagnosed,
       count(case when v.linked then 1 end) as linked,
       count(case when v.linked and f.n >= 1 then 1 end) as treated,
       count(case when v.linked and f.n >= 2 then 1 end) as refilled,
       count(case when v.linked and f.n >= 2 and v.retained then 1 end) as retained
from cohort c
left join visits v on v.patient_id = c.patient_id
left join fills f on f.patient_id = c.patient_id
group by c.hospital_id
order by c.hospital_id;
