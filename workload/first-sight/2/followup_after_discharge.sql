-- How often is a 2025 discharge followed by an outpatient visit within 7 and 30 days, by hospital?
-- weight: 2
select hospital_id, count(*) as discharges,
       round(100.0 * sum(case when wait <= 7 then 1 else 0 end) / count(*), 1) as pct_7d,
       round(100.0 * sum(case when wait <= 30 then 1 else 0 end) / count(*), 1) as pct_30d
from (
  select i.hospital_id,
         (select min(f.admit_date) from encounters f
          where f.patient_id = i.patient_id and f.enc_type in ('AV', 'TH')
            and f.admit_date > i.admit_date + i.length_of_stay) - (i.admit_date + i.length_of_stay) as wait
  from encounters i
  where i.enc_type = 'IP' and i.admit_date + i.length_of_stay between date '2025-01-01' and date '2025-11-30'
) d
group by hospital_id
order by hospital_id;
