-- How concentrated on one hospital is the care of people with five or more visits?
-- weight: 3
select case when hhi = 1 then 'one hospital' when hhi >= 0.5 then 'mostly one' else 'spread' end as loyalty, count(*) as n from (
  select patient_id, sum(k * k) * 1.0 / (sum(k) * sum(k)) as hhi from (select patient_id, hospital_id, count(*) as k from encounters group by patient_id, hospital_id) a group by patient_id having sum(k) >= 5) b group by 1 order by 1;
