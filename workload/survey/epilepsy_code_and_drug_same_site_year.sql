-- How many people have an epilepsy code and an antiseizure drug in the same calendar year, by year?
-- weight: 10
select extract(year from e.admit_date) as yr, count(distinct e.patient_id) as n from encounters e inner join medications m on e.patient_id = m.patient_id and extract(year from e.admit_date) = extract(year from m.start_date)
where e.dx_group = 294 and m.drug_id in (3590, 732) group by 1 order by 1;
