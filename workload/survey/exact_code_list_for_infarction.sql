-- How many people have one of the protocol's infarction codes on a hospital visit?
-- weight: 16
select count(distinct patient_id) as n_patid from encounters
where dx_code in ('O26', 'O260', 'O261', 'O263', 'O264', 'O265', 'O269', 'O2610', 'O2611') and enc_type in ('IP', 'OS', 'ED');
