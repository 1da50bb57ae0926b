-- How many people with two or more opioid fills have, and have not, had naloxone?
-- weight: 10
select case when naloxone > 0 then 'yes' else 'no' end as has_naloxone, count(*) as n from (select patient_id, sum(case drug_id when 946 then 1 else 0 end) as opioid, sum(case drug_id when 3291 then 1 else 0 end) as naloxone from medications group by patient_id) t where opioid >= 2 group by 1;
