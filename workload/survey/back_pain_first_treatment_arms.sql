-- Within two weeks of a first back pain visit, how many got an opioid, an NSAID, both or neither?
-- weight: 11
select case when op = 1 and ns = 1 then 'both' when op = 1 then 'opioid' when ns = 1 then 'nsaid' else 'neither' end as arm, count(*) as n from (
  select a.patient_id, max(case when b.drug_id = 946 then 1 else 0 end) as op, max(case when b.drug_id = 2183 then 1 else 0 end) as ns
  from (select patient_id, min(admit_date) as idx from encounters where dx_group = 93 group by patient_id) a
  left join medications b on a.patient_id = b.patient_id and 0 <= b.start_date - a.idx and b.start_date - a.idx <= 14 group by a.patient_id) c group by 1 order by 1;
