-- At each hospital, how many medication rows have no encounter link, a broken link or a link to another hospital's encounter?
-- weight: 1
select m.hospital_id, count(*) as n_rows,
       sum(case when m.encounter_id is null then 1 else 0 end) as unlinked,
       sum(case when m.encounter_id is not null and e.encounter_id is null then 1 else 0 end) as orphaned,
       sum(case when e.hospital_id <> m.hospital_id then 1 else 0 end) as other_hospital
from medications m left join encounters e on e.encounter_id = m.encounter_id and e.patient_id = m.patient_id
group by m.hospital_id order by m.hospital_id;
