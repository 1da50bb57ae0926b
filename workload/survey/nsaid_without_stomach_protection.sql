-- How many older people filled an NSAID with no proton pump inhibitor within 30 days either side?
-- weight: 10
select count(distinct n.patient_id) as n from medications n
where n.drug_id = 2183 and n.patient_id in (select patient_id from patients where birth_year <= 1960)
  and not exists (select * from medications g where g.patient_id = n.patient_id and g.drug_id = 2737 and g.start_date between n.start_date - 30 and n.start_date + 30);
