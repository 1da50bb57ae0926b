-- How many people have two diabetes visit days, not counting those within nine months of a
-- delivery?
-- weight: 12
select count(*) as n from (select d.patient_id from encounters d where d.dx_group = 309 and not exists (
  select 1 from encounters g where g.patient_id = d.patient_id and g.dx_group = 289 and d.admit_date between g.admit_date - 270 and g.admit_date + 60) group by d.patient_id having count(distinct d.admit_date) >= 2) t;
