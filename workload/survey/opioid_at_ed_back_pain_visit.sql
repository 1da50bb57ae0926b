-- How often does an emergency visit for back pain end with an opioid, by hospital?
-- weight: 4
select e.hospital_id, count(distinct e.encounter_id) as visits, count(distinct m.encounter_id) as with_opioid
from encounters e left join medications m on e.encounter_id = m.encounter_id and e.hospital_id = m.hospital_id and m.drug_id = 946
where e.enc_type = 'ED' and e.dx_group = 93 group by e.hospital_id order by e.hospital_id;
