-- Which drug and acute diagnosis pairs occur within 30 days more than their margins predict?
-- weight: 1
with pairs as (select distinct m.patient_id, m.drug_id, e.dx_group from medications m join encounters e on m.patient_id = e.patient_id and e.admit_date between m.start_date + 1 and m.start_date + 30 where e.enc_type in ('ED', 'IP') and m.drug_id in (1799, 3036, 946, 2183, 477, 433)),
c as (select drug_id, dx_group, count(*) as a from pairs group by drug_id, dx_group),
x as (select *, 1.0 * sum(a) over (partition by drug_id) * sum(a) over (partition by dx_group) / sum(a) over () as expected from c)
select drug_id, dx_group, a, round(a / expected, 3) as ratio from x where a >= 3 order by ratio desc, drug_id, dx_group limit 20;
