-- How many people filled a beta blocker within a week of leaving hospital after an infarction or
-- heart failure?
-- weight: 11
select count(distinct ip.patient_id) as n from encounters ip, medications rx
where ip.patient_id = rx.patient_id and ip.enc_type = 'IP' and (ip.dx_group = 299 or ip.dx_group = 304) and (rx.drug_id = 647 or rx.drug_id = 562)
  and rx.start_date - ip.admit_date - ip.length_of_stay between -1 and 7;
