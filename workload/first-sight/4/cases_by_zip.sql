-- Which 15 ZIP3 areas have the most patients with a J54 code?
select p.zip3, count(distinct p.patient_id) as patients
from patients p
inner join encounters e on e.patient_id = p.patient_id and e.hospital_id = p.hospital_id
where e.dx_code like 'J54%' and p.zip3 is not null
group by p.zip3
having count(distinct p.patient_id) >= 11
order by patients desc, p.zip3
limit 15;
