-- How many women have a headache code, and how many of them had it in an emergency department?
-- weight: 13
select count(distinct e.patient_id) as n, count(distinct case when e.enc_type = 'ED' then e.patient_id end) as in_ed from encounters e
where (e.dx_code like 'G42%' or e.dx_code like 'G46%') and exists (select 1 from patients p where p.patient_id = e.patient_id and p.sex = 'F');
