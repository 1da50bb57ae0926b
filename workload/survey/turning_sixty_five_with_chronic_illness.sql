-- How many people turning 65 in 2026 have a chronic illness and a fill in the last two years?
-- weight: 10
select count(distinct d.patient_id) as n from patients d inner join encounters x on d.patient_id = x.patient_id and x.dx_group in (98, 309, 520, 196, 304)
inner join medications r on d.patient_id = r.patient_id and r.start_date > date '2025-12-31' - 730 where d.birth_year = 2026 - 65;
