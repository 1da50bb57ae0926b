-- What is the 30-day readmission rate after pneumonia at 65 or older, among those discharged alive,
-- by year?
-- weight: 4
with idx as (select distinct e.patient_id, e.encounter_id, e.admit_date + e.length_of_stay as dc from encounters e join patients p on e.patient_id = p.patient_id and e.hospital_id = p.hospital_id
  where e.dx_group = 88 and e.enc_type = 'IP' and e.length_of_stay is not null and extract(year from e.admit_date) - p.birth_year >= 65 and (p.death_date is null or p.death_date > e.admit_date + e.length_of_stay))
select extract(year from dc) as yr, count(distinct i.encounter_id) as n_index, count(distinct case when r.encounter_id is not null then i.encounter_id end) as n_readmit
from idx i left join encounters r on i.patient_id = r.patient_id and r.enc_type = 'IP' and r.admit_date - i.dc between 2 and 30 and r.dx_group not in (289, 397) group by 1 order by 1;
