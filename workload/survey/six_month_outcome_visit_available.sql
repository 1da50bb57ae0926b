-- How many people starting an inhaled controller have a clinic visit five to seven months later?
-- weight: 11
select count(*) as starters, sum(has_fu) as with_visit from (
  select i.patient_id, max(case when e.admit_date between i.dt + interval '5 months' and i.dt + interval '7 months' and e.enc_type = 'AV' then 1 else 0 end) as has_fu
  from (select patient_id, min(start_date) as dt from medications where drug_id = 1330 group by patient_id) i left join encounters e on i.patient_id = e.patient_id group by i.patient_id) t;
