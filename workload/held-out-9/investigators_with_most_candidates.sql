-- Which 20 providers saw the most living adult cancer patients in clinic in the last two years?
-- weight: 2
select e.provider_id, count(distinct e.patient_id) as patients
from encounters e
join patients p on p.patient_id = e.patient_id and p.hospital_id = e.hospital_id
where e.dx_group between 40 and 47 and e.enc_type = 'AV' and e.admit_date >= date '2025-01-01'
  and p.death_date is null and p.birth_year <= 2007 and e.provider_id is not null
group by e.provider_id
order by patients desc, e.provider_id
limit 20;
