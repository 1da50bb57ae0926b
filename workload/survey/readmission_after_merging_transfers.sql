-- Join transfers into one spell, then give the 30-day readmission rate by year.
-- weight: 1
with ip as (select distinct patient_id, admit_date as adm, admit_date + coalesce(length_of_stay, 0) as dis from encounters where enc_type = 'IP'),
fl as (select *, case when adm - lag(dis) over (partition by patient_id order by adm, dis) <= 1 then 0 else 1 end as new_spell from ip),
nb as (select *, sum(new_spell) over (partition by patient_id order by adm, dis) as spell from fl),
sp as (select patient_id, spell, min(adm) as adm, max(dis) as dis from nb group by patient_id, spell)
select extract(year from a.dis) as yr, count(*) as spells, sum(case when b.adm - a.dis <= 30 then 1 else 0 end) as readmitted
from sp a left join sp b on a.patient_id = b.patient_id and b.spell = a.spell + 1 group by 1 order by 1;
