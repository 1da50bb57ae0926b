-- Landmark analysis: two-year mortality of 90-day infarction survivors, by early antiplatelet use
-- and age.
-- weight: 1
with mi as (select patient_id, min(admit_date) as idx from encounters where dx_group = 299 and enc_type in ('IP', 'ED') group by patient_id),
pt as (select patient_id, min(birth_year) as yob, min(death_date) as dod from patients group by patient_id),
an as (select mi.patient_id, mi.idx, pt.yob, pt.dod, max(case when m.drug_id is null then 0 else 1 end) as treated
       from mi inner join pt on mi.patient_id = pt.patient_id
       left join medications m on m.patient_id = mi.patient_id and m.drug_id in (3505, 647) and m.start_date between mi.idx and mi.idx + 90
       where mi.idx < '2024-01-01' and (pt.dod is null or pt.dod > mi.idx + 90) group by mi.patient_id, mi.idx, pt.yob, pt.dod)
select treated, case when extract(year from idx) - yob >= 70 then '70+' else '<70' end as agegrp, count(*) as n, sum(case when dod <= idx + 730 then 1 else 0 end) as deaths
from an group by 1, 2 order by 1, 2;
