-- How many patients filled drug 2098 in 2025, and how many fills were there?
-- weight: 6
select count(distinct patient_id) as patients, count(*) as fills
from medications
where drug_id = 2098 and start_date between '2025-01-01' and '2025-12-31';
