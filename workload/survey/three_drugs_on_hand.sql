-- How many people had three or more different drugs on hand on 1 July 2025?
-- weight: 10
select count(*) as n from (select patient_id from medications where start_date <= '2025-07-01' and start_date + coalesce(days_supply, 30) > '2025-07-01'
  group by patient_id having count(distinct drug_id) >= 3) t;
