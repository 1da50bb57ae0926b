-- How many people have two different lipid codes, from two different providers?
-- weight: 10
select count(*) as n from (select patient_id from encounters where dx_group = 520 group by patient_id having count(distinct dx_code) > 1 and count(distinct provider_id) > 1) t;
