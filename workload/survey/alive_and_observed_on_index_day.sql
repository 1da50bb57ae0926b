-- How many adults were alive and under observation on 1 January 2022?
-- weight: 10
select count(distinct d.patient_id) as denom
from patients d inner join (select patient_id, min(admit_date) as enr_start, max(admit_date) as enr_end from encounters group by patient_id) e on d.patient_id = e.patient_id
where date '2022-01-01' between e.enr_start and e.enr_end and coalesce(d.death_date, date '9999-12-31') > date '2022-01-01' and d.birth_year <= 2003;
