-- How many people over 80 seen last year had no fill at all in it?
-- weight: 10
select count(distinct p.patient_id) as n from patients p inner join encounters e on p.patient_id = e.patient_id and e.admit_date >= '2025-01-01'
left join (select patient_id, count(*) as k from medications where start_date >= '2025-01-01' group by patient_id) m on p.patient_id = m.patient_id where p.birth_year between 1915 and 1944 and m.k is null;
