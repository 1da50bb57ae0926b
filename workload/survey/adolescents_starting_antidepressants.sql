-- How many people started an antidepressant between 12 and 17, by drug?
-- weight: 11
select a.drug_id, count(distinct a.patient_id) as n from medications a, patients b
where a.patient_id = b.patient_id and a.drug_id in (2567, 3804) and extract(year from a.start_date) - b.birth_year between 12 and 17
  and a.start_date = (select min(start_date) from medications c where c.patient_id = a.patient_id and c.drug_id in (2567, 3804)) group by a.drug_id order by 1;
