-- How many people with diabetes have an insulin supply that reaches into 2025?
-- weight: 11
select count(distinct rx.patient_id) as n from (select *, start_date + coalesce(days_supply, 30) - 1 as rx_end from medications where drug_id = 477) as rx,
  (select patient_id, count(*) as ndx from encounters where dx_group = 309 group by patient_id) as dx where rx.patient_id = dx.patient_id and rx.rx_end >= date '2025-01-01' and dx.ndx > 0;
