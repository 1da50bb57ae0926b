-- Of the people seen for rheumatoid arthritis in 2024, how many were new cases?
-- weight: 12
select case when b.patient_id is null then 'incident' else 'prevalent' end as kind, count(distinct a.patient_id) as n
from encounters a left join encounters b on a.patient_id = b.patient_id and b.dx_group = 83 and b.admit_date < '2024-01-01'
where a.dx_group = 83 and a.admit_date between '2024-01-01' and '2024-12-31' group by 1;
