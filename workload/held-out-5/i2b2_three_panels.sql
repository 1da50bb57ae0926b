-- weight: 5
-- How many Black patients have an E62 code and drug 861?
with panel_1 as (select f.patient_id from medications f where f.drug_id in (861) group by f.patient_id),
panel_2 as (select t.patient_id from panel_1 t
            where exists (select 1 from encounters f where f.patient_id = t.patient_id and f.dx_code like 'E62%')),
panel_3 as (select t.patient_id from panel_2 t
            where exists (select 1 from patients p where p.patient_id = t.patient_id and p.race = 'black'))
select count(distinct patient_id) as patient_num_count from panel_3;
