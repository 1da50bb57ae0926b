-- What are the five most used drugs among children, adults and the old?
-- weight: 3
with u as (select case when p.birth_year > 2007 then 'child' when p.birth_year > 1960 then 'adult' else 'old' end as grp, m.drug_id, count(distinct m.patient_id) as n
  from medications m join patients p on m.patient_id = p.patient_id where m.start_date >= '2023-01-01' group by 1, 2)
select grp, drug_id, n from (select u.*, row_number() over (partition by grp order by n desc, drug_id) as rk from u) t where rk <= 5 order by grp, rk;
