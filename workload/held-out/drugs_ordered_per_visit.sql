-- How many drugs are ordered at a visit, on average, in each setting?
-- weight: 3
select e.enc_type, count(*) as visits, round(avg(coalesce(m.k, 0)), 3) as mean_drugs from encounters e
left join (select patient_id, encounter_id, count(distinct drug_id) as k from medications group by patient_id, encounter_id) m on e.patient_id = m.patient_id and e.encounter_id = m.encounter_id where e.admit_date >= '2024-01-01' group by e.enc_type order by e.enc_type;
