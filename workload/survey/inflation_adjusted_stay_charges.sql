-- What is the mean charge of a heart failure stay in 2025 money?
-- weight: 3
with cpi (yr, factor) as (values (2021, 1.18), (2022, 1.10), (2023, 1.06), (2024, 1.03), (2025, 1.00))
select cpi.yr, count(e.charge) as stays, round(avg(e.charge * cpi.factor), 2) as mean_charge from encounters e join cpi on extract(year from e.admit_date) = cpi.yr where e.dx_group = 304 and e.enc_type = 'IP' group by cpi.yr order by cpi.yr;
