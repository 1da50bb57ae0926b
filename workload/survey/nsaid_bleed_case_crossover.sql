-- Case-crossover table: NSAID fills in the month before a first bleed against a month half a year
-- earlier.
-- weight: 1
with cases as (select patient_id, min(admit_date) as event_dt from encounters where dx_group = 402 group by patient_id)
select hazard, control, count(*) as n from (
  select c.patient_id, max(case when c.event_dt - m.start_date between 1 and 30 then 1 else 0 end) as hazard,
         max(case when c.event_dt - m.start_date between 181 and 210 then 1 else 0 end) as control
  from cases c left join medications m on c.patient_id = m.patient_id and m.drug_id = 2183 group by c.patient_id) t
group by hazard, control order by hazard, control;
