-- How many people started a biologic after starting methotrexate?
-- weight: 11
select count(*) as n
from (select patient_id, min(start_date) as mtx_dt from medications where drug_id = 1116 group by patient_id) a
inner join (select patient_id, min(start_date) as bio_dt from medications where drug_id = 2353 group by patient_id) b
  on a.patient_id = b.patient_id
where b.bio_dt > a.mtx_dt;
