-- weight: 5
-- Men aged 50 or more with drug 1031 or 2268 at each site, with counts under 10 shown as -1.
select p.hospital_id as site,
       case when count(distinct p.patient_id) < 10 then -1 else count(distinct p.patient_id) end as set_size
from patients p
where p.sex = 'M' and p.birth_year <= 1975
  and exists (select 1 from medications f
              where f.patient_id = p.patient_id and f.hospital_id = p.hospital_id and f.drug_id in (1031, 2268))
group by p.hospital_id
order by site;
