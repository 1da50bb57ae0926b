-- How many people have each J category, in each setting?
-- weight: 11
select substr(dx_code, 1, 3) as dx3, enc_type, count(distinct patient_id) as n from encounters where dx_code like 'J%' and admit_date >= '2023-01-01' group by substr(dx_code, 1, 3), enc_type having count(distinct patient_id) >= 11 order by dx3, enc_type;
