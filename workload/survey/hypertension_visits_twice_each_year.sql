-- How many people with hypertension had at least two visits in both 2023 and 2024?
-- weight: 10
select count(*) as n from
 (select patient_id from encounters where extract(year from admit_date) = 2023 group by patient_id having count(*) >= 2) y1
 inner join (select patient_id from encounters where extract(year from admit_date) = 2024 group by patient_id having count(*) >= 2) y2 on y1.patient_id = y2.patient_id
where y1.patient_id in (select patient_id from encounters where dx_group = 98 and admit_date < '2023-01-01');
