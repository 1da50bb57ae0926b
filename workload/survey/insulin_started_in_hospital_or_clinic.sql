-- In which setting was people's first insulin ordered?
-- weight: 10
select coalesce(e.enc_type, 'NI') as setting, count(distinct f.patient_id) as n
from (select * from (select m.*, row_number() over (partition by patient_id order by start_date, encounter_id nulls last) as rn from medications m where drug_id = 477) x where rn = 1) f
left join encounters e on f.patient_id = e.patient_id and f.encounter_id = e.encounter_id group by 1 order by 1;
