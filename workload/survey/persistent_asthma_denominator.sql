-- How many people meet each route into the persistent asthma definition for 2024?
-- weight: 4
with e as (select patient_id, sum(case when enc_type in ('ED', 'IP') then 1 else 0 end) as acute, sum(case when enc_type in ('AV', 'TH', 'OS') then 1 else 0 end) as op from encounters where dx_group = 201 and extract(year from admit_date) = 2024 group by patient_id),
m as (select patient_id, count(*) as fills from medications where drug_id in (93, 1330) and extract(year from start_date) = 2024 group by patient_id)
select count(case when acute > 0 then 1 end) as by_acute, count(case when op >= 4 and fills >= 2 then 1 end) as by_visits, count(case when fills >= 4 then 1 end) as by_fills,
       count(case when acute > 0 or (op >= 4 and fills >= 2) or fills >= 4 then 1 end) as any_route from e full join m on e.patient_id = m.patient_id;
