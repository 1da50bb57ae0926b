-- How many people with rheumatoid arthritis take only pain drugs, under and over 65?
-- weight: 10
select case when yob <= 1960 then '65+' else 'under 65' end as agegrp, count(*) as n from (select patient_id, min(birth_year) as yob from patients group by patient_id) p
where patient_id in (select patient_id from encounters where dx_group = 83) and patient_id in (select patient_id from medications where drug_id in (946, 2183))
  and patient_id not in (select patient_id from medications where drug_id in (1116, 2353)) group by 1 order by 1;
