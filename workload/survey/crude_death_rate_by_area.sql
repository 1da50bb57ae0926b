-- What share of people over 65 in each postal area has died?
-- weight: 3
select zip3, count(*) as n, sum(dead) as deaths from (select patient_id, max(zip3) as zip3, max(case when death_date is null then 0 else 1 end) as dead from patients where birth_year < 1960 group by patient_id) t group by zip3 having count(*) >= 50 order by zip3;
