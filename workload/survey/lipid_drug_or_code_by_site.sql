-- How many people does each hospital know of with a lipid code or a statin since 2022?
-- weight: 12
select hospital_id, count(distinct patient_id) as n from (
  select hospital_id, patient_id, admit_date as dt from encounters where dx_group = 520 union all select hospital_id, patient_id, start_date as dt from medications where drug_id in (1714, 2951)) t
where dt >= '2022-01-01' group by hospital_id order by hospital_id;
