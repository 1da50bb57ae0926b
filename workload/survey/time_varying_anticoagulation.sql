-- Strokes and person-years in fibrillation before and after anticoagulation begins.
-- weight: 1
with af as (select patient_id, min(admit_date) as t0 from encounters where dx_group = 515 group by patient_id),
f as (select af.patient_id, t0, min(case when e.dx_group = 510 and e.admit_date > t0 then e.admit_date end) as ev, max(e.admit_date) as seen from af join encounters e on af.patient_id = e.patient_id group by af.patient_id, t0),
g as (select f.*, coalesce(ev, seen) as t1, (select min(start_date) from medications m where m.patient_id = f.patient_id and drug_id in (1799, 3036) and start_date >= f.t0) as rx from f),
seg as (select 0 as treated, least(rx, t1) - t0 as days, case when ev is not null and (rx is null or ev <= rx) then 1 else 0 end as y from g
        union all select 1, t1 - rx, case when ev is not null then 1 else 0 end from g where rx < t1)
select treated, count(*) as n, sum(y) as strokes, round(sum(days) / 365.25, 1) as person_years from seg group by treated order by treated;
