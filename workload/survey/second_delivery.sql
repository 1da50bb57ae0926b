-- How many women have deliveries at least 300 days apart?
-- weight: 10
select count(*) as n from (select e.patient_id from encounters e inner join patients p on e.patient_id = p.patient_id
  where p.sex = 'F' and e.dx_group = 289 group by e.patient_id having max(e.admit_date) - min(e.admit_date) >= 300) t;
