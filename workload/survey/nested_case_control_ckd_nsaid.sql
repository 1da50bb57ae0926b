-- Within hypertension, compare cumulative NSAID supply before kidney disease, or before the last
-- visit for those without it.
-- weight: 1
with base as (select patient_id, min(case when dx_group = 98 then admit_date end) as entry, min(case when dx_group = 407 then admit_date end) as ckd, max(admit_date) as last_dt from encounters group by patient_id),
cc as (select patient_id, entry, case when ckd is null then 0 else 1 end as is_case, coalesce(ckd, last_dt) as idx from base where entry is not null and coalesce(ckd, last_dt) > entry + 365),
ex as (select cc.patient_id, is_case, coalesce(sum(m.days_supply), 0) as days from cc left join medications m on cc.patient_id = m.patient_id and m.drug_id = 2183 and m.start_date between cc.entry and cc.idx - 90 group by cc.patient_id, is_case)
select case when days = 0 then '0' when days <= 90 then '1-90' else '91+' end as dose, sum(is_case) as cases, sum(1 - is_case) as controls from ex group by 1 order by 1;
