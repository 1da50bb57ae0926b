-- How many people have heart failure, by the old code set before October 2015 and the new one
-- after?
-- weight: 11
select count(distinct patient_id) as n from encounters
where (admit_date < '2015-10-01' and trim(dx_code) in ('O50', 'O500', 'O501')) or (admit_date >= '2015-10-01' and replace(dx_code, '.', '') like 'O46%');
