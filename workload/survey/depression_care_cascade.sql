-- Care cascade by first hospital: diagnosed, treated in 60 days, reviewed in 90 more, refilled
-- after the review.
-- weight: 1
with dx as (select patient_id, hospital_id, admit_date as d0 from (select *, row_number() over (partition by patient_id order by admit_date, hospital_id) as rn from encounters where dx_group = 412) t where rn = 1),
tx as (select dx.patient_id, min(m.start_date) as d1 from dx join medications m on dx.patient_id = m.patient_id where m.drug_id in (2567, 3804) and m.start_date between d0 and d0 + 60 group by dx.patient_id),
rv as (select tx.patient_id, min(e.admit_date) as d2 from tx join encounters e on tx.patient_id = e.patient_id where e.enc_type in ('AV', 'TH') and e.admit_date between d1 + 1 and d1 + 90 group by tx.patient_id),
rf as (select distinct rv.patient_id from rv join medications m on rv.patient_id = m.patient_id where m.drug_id in (2567, 3804) and m.start_date >= d2)
select dx.hospital_id, count(*) as diagnosed, count(tx.patient_id) as treated, count(rv.patient_id) as reviewed, count(rf.patient_id) as refilled
from dx left join tx on dx.patient_id = tx.patient_id left join rv on dx.patient_id = rv.patient_id left join rf on dx.patient_id = rf.patient_id group by dx.hospital_id order by 1;
