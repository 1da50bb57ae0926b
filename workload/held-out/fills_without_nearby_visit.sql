-- What share of each hospital's antibiotic fills has no visit in the week before?
-- weight: 3
select m.hospital_id, count(*) as fills, sum(case when not exists (select 1 from encounters e where e.patient_id = m.patient_id and e.admit_date between m.start_date - 7 and m.start_date) then 1 else 0 end) as no_visit
from medications m where m.drug_id in (1031, 2268, 263, 1500) group by m.hospital_id order by m.hospital_id;
