-- How many people were in hospital at some time in April 2020?
-- weight: 10
select count(distinct patient_id) as n from encounters where enc_type = 'IP' and not (admit_date > '2020-04-30' or admit_date + coalesce(length_of_stay, 0) < '2020-04-01');
