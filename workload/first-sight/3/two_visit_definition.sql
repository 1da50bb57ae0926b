-- How many patients meet a one-inpatient-or-two-visit definition for each of five conditions?
-- weight: 5
with c as (
  select dx_group, patient_id
  from encounters
  where dx_group in (98, 309, 520, 201, 412)
  group by dx_group, patient_id
  having count(distinct admit_date) >= 2 or bool_or(enc_type = 'IP')
)
select dx_group, count(*) as cases from c group by dx_group order by dx_group;
