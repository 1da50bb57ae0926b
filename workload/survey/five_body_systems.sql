-- How many people have codes from five or more chapters since 2024?
-- weight: 10
select count(*) as n from (select patient_id, count(distinct substr(dx_code, 1, 1)) as systems from encounters where admit_date >= date '2024-01-01' group by patient_id) t where systems >= 5;
