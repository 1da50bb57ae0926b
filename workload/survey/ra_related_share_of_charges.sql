-- For people with rheumatoid arthritis, how much of each setting's charges is for the arthritis?
-- weight: 4
select b.enc_type, sum(b.charge) as all_cause, sum(case when b.dx_group = 83 then b.charge end) as related, count(distinct b.patient_id) as users
from (select patient_id, min(admit_date) as idx from encounters where dx_group = 83 group by patient_id) a, encounters b where a.patient_id = b.patient_id and b.admit_date between a.idx and a.idx + 364 group by b.enc_type order by 1;
