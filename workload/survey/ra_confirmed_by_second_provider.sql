-- How many people had rheumatoid arthritis coded by two different providers?
-- weight: 10
select count(distinct a.patient_id) as n from encounters a, encounters b
where a.patient_id = b.patient_id and a.dx_group = 83 and b.dx_group = 83 and a.provider_id < b.provider_id;
