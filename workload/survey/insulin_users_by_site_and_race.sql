-- How many insulin users of each race does each hospital have, where there are at least eleven?
-- weight: 12
select m.hospital_id, p.race, count(distinct m.patient_id) as n
from medications m left join patients p on m.patient_id = p.patient_id and m.hospital_id = p.hospital_id
where m.drug_id = 477 group by m.hospital_id, p.race having count(distinct m.patient_id) > 10 order by 1, 2;
