-- How many people with asthma are registered under more than one postal area?
-- weight: 10
select count(*) as n from (select p.patient_id from patients p where exists (select 1 from encounters e where e.patient_id = p.patient_id and e.dx_group = 201)
  group by p.patient_id having count(distinct p.zip3) > 1) t;
