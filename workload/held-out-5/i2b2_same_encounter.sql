-- weight: 5
-- How many patients had group 309 and drug 3335 or 477 in the same emergency encounter?
select count(distinct t.patient_id) as patient_num_count
from (select encounter_id, patient_id from encounters where dx_group = 309 and enc_type = 'ED' group by encounter_id, patient_id) t
where exists (select 1 from medications f
              where f.drug_id in (3335, 477) and f.encounter_id = t.encounter_id and f.patient_id = t.patient_id);
