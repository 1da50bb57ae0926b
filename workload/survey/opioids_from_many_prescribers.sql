-- How many people got opioids from one, two, or more prescribers?
-- weight: 3
select n_prescribers, count(*) as n from (select m.patient_id, count(distinct e.provider_id) as n_prescribers, count(distinct m.hospital_id) as n_sites
  from medications m left join encounters e on m.patient_id = e.patient_id and m.encounter_id = e.encounter_id where m.drug_id = 946 group by m.patient_id) t group by n_prescribers order by 1;
