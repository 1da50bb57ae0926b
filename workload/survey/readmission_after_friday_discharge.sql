-- Are people discharged on a Friday readmitted within a week more often?
-- weight: 3
select case when extract(dow from dc) = 5 then 'Friday' else 'other' end as day_out, count(*) as n, avg(case when nxt - dc <= 7 then 1.0 else 0 end) as rate from (
  select a.admit_date + a.length_of_stay as dc, (select min(b.admit_date) from encounters b where b.patient_id = a.patient_id and b.enc_type = 'IP' and b.admit_date > a.admit_date + a.length_of_stay) as nxt
  from encounters a where a.enc_type = 'IP' and a.length_of_stay is not null and a.admit_date >= '2022-01-01') t group by 1 order by 1;
