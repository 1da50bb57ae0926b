-- How many patients had a supply of each of six common drugs on 1 July 2025?
-- weight: 5
select drug_id, count(distinct patient_id) as on_treatment
from medications
where drug_id in (861, 2098, 3335, 477, 1714, 2951)
  and start_date <= date '2025-07-01' and start_date + coalesce(days_supply, 30) > date '2025-07-01'
group by drug_id
order by drug_id;
