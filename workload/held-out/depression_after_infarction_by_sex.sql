-- How many men and women had depression within six months after an infarction?
-- weight: 11
select c.sex, count(distinct a.patient_id) as n from encounters a inner join encounters b on a.patient_id = b.patient_id left join patients c on a.patient_id = c.patient_id and a.hospital_id = c.hospital_id
where a.dx_group = 299 and b.dx_group = 412 and b.admit_date > a.admit_date and b.admit_date < a.admit_date + interval '6' month group by c.sex order by c.sex;
