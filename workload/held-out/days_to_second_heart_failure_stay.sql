-- How long is it from the first to the second heart failure admission?
-- weight: 3
with r as (select patient_id, admit_date, row_number() over (partition by patient_id order by admit_date) as k from (select distinct patient_id, admit_date from encounters where dx_group = 304 and enc_type = 'IP') t),
w as (select patient_id, max(case when k = 2 then admit_date end) - max(case when k = 1 then admit_date end) as days from r group by patient_id)
select count(*) as first_stays, count(days) as second_stays, percentile_cont(0.5) within group (order by days) as median_days from w;
