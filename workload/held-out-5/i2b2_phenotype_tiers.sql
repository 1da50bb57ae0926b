-- weight: 2
-- Definite, probable and possible E42 cases, from codes, drugs and a competing E22 diagnosis.
with facts as (
  select patient_id, admit_date as start_date, 1 as panel from encounters where dx_code like 'E42%'
  union all
  select patient_id, start_date, 2 from medications where drug_id in (946, 2183)
  union all
  select patient_id, admit_date, 3 from encounters where dx_code like 'E22%'
), features as (
  select patient_id, count(distinct case when panel = 1 then start_date end) as dx_dates,
         count(case when panel = 2 then 1 end) as rx_facts, count(distinct case when panel = 3 then start_date end) as other_dates
  from facts group by patient_id
)
select case when other_dates > dx_dates then 'excluded' when dx_dates >= 2 and rx_facts > 0 then 'definite'
            when dx_dates >= 2 or rx_facts > 0 then 'probable' else 'possible' end as tier, count(*) as patient_count
from features
where dx_dates > 0
group by 1
order by 1;
