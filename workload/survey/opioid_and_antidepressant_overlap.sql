-- How many people had an opioid and an antidepressant overlap by a week or more?
-- weight: 10
select count(distinct a.patient_id) as n
from (select patient_id, start_date as s, start_date + days_supply as e from medications where drug_id = 946 and days_supply > 0) a
join (select patient_id, start_date as s, start_date + days_supply as e from medications where drug_id in (2567, 3804) and days_supply > 0) b on a.patient_id = b.patient_id
where least(a.e, b.e) - greatest(a.s, b.s) >= 7;
