-- Quality measure: people aged 40 to 75 with a diabetes visit in 2024 who filled a statin that
-- year, by hospital.
-- weight: 5
select den.hospital_id, count(*) as denominator, sum(case when num.patient_id is not null then 1 else 0 end) as numerator
from (select distinct e.hospital_id, e.patient_id from encounters e, patients p
      where e.patient_id = p.patient_id and e.dx_group = 309 and extract(year from e.admit_date) = 2024 and 2024 - p.birth_year between 40 and 75) den
left join (select distinct patient_id from medications where drug_id in (1714, 2951) and extract(year from start_date) = 2024) num on den.patient_id = num.patient_id
group by den.hospital_id order by den.hospital_id;
