-- How many people over 50 got no bisphosphonate in the six months after a fracture?
-- weight: 12
select count(distinct f.patient_id) as care_gap
from encounters f
inner join patients p on f.patient_id = p.patient_id
left join medications m on f.patient_id = m.patient_id and m.drug_id = 1969 and m.start_date between f.admit_date and f.admit_date + interval '6 months'
where f.dx_group = 505 and extract(year from f.admit_date) - p.birth_year > 50 and m.patient_id is null;
