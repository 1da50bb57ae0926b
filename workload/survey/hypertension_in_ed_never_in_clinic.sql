-- How many people had hypertension coded in an emergency visit and no clinic visit since?
-- weight: 10
select count(*) as n from (select patient_id, max(case when dx_group = 98 and enc_type = 'ED' then admit_date end) as ed_dt, max(case when enc_type = 'AV' then admit_date end) as av_dt from encounters group by patient_id) t
where ed_dt is not null and (av_dt is null or av_dt < ed_dt);
