-- In a one-in-ten sample of tokens, how many people had pneumonia and how many visits did they have
-- for it?
-- weight: 10
select count(distinct patient_id) as n, count(*) as visits from encounters where mod(patient_id, 10) = 3 and dx_group = 88;
