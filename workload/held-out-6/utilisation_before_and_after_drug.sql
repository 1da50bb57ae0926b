-- How do acute visits and charges compare in the 180 days before and after starting drug 42?
-- weight: 1
with idx as (
  select patient_id, min(start_date) as index_date
  from medications where drug_id = 42
  group by patient_id
  having min(start_date) between date '2018-01-01' and date '2026-06-30'
)
select case when e.admit_date < i.index_date then 'before' else 'post' end as study_period,
       e.enc_type, count(*) as visits, count(distinct e.patient_id) as patients, sum(e.charge) as charges
from idx i
join encounters e on e.patient_id = i.patient_id
 and e.admit_date >= i.index_date - 180 and e.admit_date < i.index_date + 180
where e.enc_type in ('ED', 'IP')
group by 1, 2
order by 1, 2;
