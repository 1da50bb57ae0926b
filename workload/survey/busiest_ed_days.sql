-- What are the mean and the peak of daily emergency arrivals at each hospital?
-- weight: 3
select hospital_id, avg(n) as mean_daily, max(n) as peak, count(*) as days_open from (select hospital_id, admit_date, count(*) as n from encounters where enc_type = 'ED' and admit_date between '2025-01-01' and '2025-12-31' group by hospital_id, admit_date) d group by hospital_id order by hospital_id;
