-- What share of psychiatric discharges has an outpatient visit within 7 and 30 days?
-- weight: 4
select count(*) as discharges, sum(case when gap <= 7 then 1 else 0 end) as fu7, sum(case when gap <= 30 then 1 else 0 end) as fu30
from (select a.patient_id, a.encounter_id, min(b.admit_date - a.disch) as gap
      from (select *, admit_date + coalesce(length_of_stay, 0) as disch from encounters where enc_type = 'IP' and dx_group in (181, 412)) a
      left join encounters b on a.patient_id = b.patient_id and b.enc_type in ('AV', 'TH') and b.admit_date > a.disch
      group by a.patient_id, a.encounter_id) x;
