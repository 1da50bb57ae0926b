-- How many people had pneumonia in two or more respiratory seasons?
-- weight: 10
select count(*) as n from (select patient_id from encounters where dx_group = 88 and extract(month from admit_date) not between 4 and 9 group by patient_id
  having count(distinct case when extract(month from admit_date) >= 10 then extract(year from admit_date) else extract(year from admit_date) - 1 end) >= 2) t;
