-- Where do patients with COPD (group 8) live, leaving out areas with fewer than 11?
-- weight: 2
select p.zip3, count(distinct p.patient_id) as n
from patients p
inner join encounters e on e.patient_id = p.patient_id
where e.dx_group = 8 and e.admit_date >= date '2021-01-01' and p.zip3 is not null
group by p.zip3
having count(distinct p.patient_id) >= 11
order by n desc, p.zip3;
