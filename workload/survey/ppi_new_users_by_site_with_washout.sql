-- How many people filled a proton pump inhibitor in 2025 but not in the two years before, by
-- hospital?
-- weight: 11
select hospital_id, count(distinct patient_id) as n from medications where drug_id = 2737 and start_date between '2025-01-01' and '2025-12-31'
  and patient_id not in (select distinct patient_id from medications where drug_id = 2737 and start_date between '2023-01-01' and '2024-12-31') group by hospital_id order by hospital_id;
