-- Mean cumulative number of admissions by year after a first COPD code.
-- weight: 1
with c as (select patient_id, min(case when dx_group = 196 then admit_date end) as t0, max(admit_date) as t1 from encounters where admit_date < '2026-01-01' group by patient_id having count(case when dx_group = 196 then 1 end) > 0),
ev as (select floor((e.admit_date - c.t0) / 365.0) as yr, count(*) as k from c join encounters e on c.patient_id = e.patient_id and e.enc_type = 'IP' and e.admit_date > c.t0 group by 1),
r as (select ev.yr, ev.k, (select count(*) from c where c.t1 - c.t0 >= ev.yr * 365) as at_risk from ev where ev.yr < 6)
select yr, at_risk, k, round(sum(1.0 * k / at_risk) over (order by yr), 3) as mcf from r order by yr;
