-- How many people filled both antiplatelet drugs on the same day?
-- weight: 10
select count(distinct a.patient_id) as n from medications a inner join medications b
  on a.patient_id = b.patient_id and a.start_date = b.start_date
where a.drug_id = 3505 and b.drug_id in (647, 1884);
