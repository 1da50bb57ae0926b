-- weight: 2
-- The share of emergency visit days followed by another within three days, by quarter of 2025.
with ed as (
  select distinct patient_id, admit_date from encounters
  where enc_type = 'ED' and admit_date >= '2025-01-01' and patient_id not in (0, -1, 999999999)
), seq as (
  select admit_date, lead(admit_date) over (partition by patient_id order by admit_date) - admit_date as gap from ed
)
select extract(quarter from admit_date) as qtr, count(*) as visits, count(*) filter (where gap <= 3) as bounced,
       ROUND(CAST(100.0 * count(*) filter (where gap <= 3) / count(*) AS NUMERIC(24, 10)), 2) as pct
from seq
where admit_date <= '2025-12-31'
group by 1
order by 1;
