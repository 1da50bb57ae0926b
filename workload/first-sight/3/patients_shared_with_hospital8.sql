-- Which other hospitals saw hospital 8's inpatients since 2024?
-- weight: 5
select hospital_id, count(distinct patient_id) as shared_patients, count(*) as encounters
from encounters
where hospital_id <> 8 and admit_date >= '2024-01-01'
  and patient_id in (select patient_id from encounters where hospital_id = 8 and enc_type = 'IP' and admit_date >= '2024-01-01')
group by hospital_id
order by shared_patients desc, hospital_id;
