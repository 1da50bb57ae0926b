-- How many living adults have diabetes and kidney disease, take an ACE inhibitor or ARB, and have
-- no cancer or recent delivery?
-- weight: 13
select count(distinct a.patient_id) as n
from (select distinct patient_id from encounters where dx_group = 309) a
inner join (select distinct patient_id from encounters where dx_group = 407) b on a.patient_id = b.patient_id
inner join (select distinct patient_id from medications where drug_id in (861, 2652)) c on a.patient_id = c.patient_id
inner join (select patient_id, max(birth_year) as yob, max(death_date) as dod from patients group by patient_id) d on a.patient_id = d.patient_id
left join (select distinct patient_id, 1 as excl from encounters where dx_group = 397 or (dx_group = 289 and admit_date >= '2025-01-01')) x on a.patient_id = x.patient_id
where d.yob <= 2007 and d.dod is null and coalesce(x.excl, 0) = 0;
