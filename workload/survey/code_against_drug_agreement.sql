-- Taking an antiseizure drug as the truth, how sensitive and how predictive is an epilepsy code?
-- weight: 3
with f as (select patient_id, max(dx) as dx, max(rx) as rx from (
  select patient_id, 1 as dx, 0 as rx from encounters where dx_group = 294 union all select patient_id, 0, 1 from medications where drug_id in (3590, 732) union all select patient_id, 0, 0 from patients) u group by patient_id)
select count(*) as n, round(1.0 * sum(dx * rx) / nullif(sum(rx), 0), 3) as sensitivity, round(1.0 * sum(dx * rx) / nullif(sum(dx), 0), 3) as ppv from f;
