-- How many encounter ids does a hospital use more than once (dbt's test of uniqueness)?
-- weight: 1
select count(*) as failures from (
  select hospital_id, encounter_id, count(*) as n_records from encounters where encounter_id is not null group by hospital_id, encounter_id having count(*) > 1) dbt_internal_test;
