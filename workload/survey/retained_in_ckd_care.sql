-- What share of people with a kidney visit in a year had two such visits 90 days apart in it?
-- weight: 4
select yr, count(*) as in_care, sum(retained) as retained from (
  select patient_id, extract(year from admit_date) as yr, case when max(admit_date) - min(admit_date) >= 90 then 1 else 0 end as retained from encounters
  where dx_group = 407 and enc_type in ('AV', 'TH') group by patient_id, extract(year from admit_date)) t where yr >= 2018 group by yr order by yr;
