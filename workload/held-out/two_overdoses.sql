-- How many people have had acute overdose visits on two or more days?
-- weight: 11
select count(*) as n from (select patient_id from (select distinct patient_id, admit_date from encounters where dx_code like 'X74%' and enc_type in ('ED', 'IP')) a group by patient_id having count(*) >= 2) b;
