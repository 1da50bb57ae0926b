-- How many people with rheumatoid arthritis or epilepsy later had a delivery, for each of the two?
-- weight: 10
select c.dx_group, count(distinct c.patient_id) as n from (select patient_id, dx_group, min(admit_date) as dt from encounters where dx_group in (83, 294) group by patient_id, dx_group) c, encounters d
where d.patient_id = c.patient_id and d.dx_group = 289 and d.admit_date > c.dt group by c.dx_group order by 1;
