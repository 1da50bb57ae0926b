-- Which drug do patients take first among four cardiovascular drugs, and which next?
-- weight: 1
with firsts as (
  select patient_id, drug_id, min(start_date) as first_fill
  from medications where drug_id in (7, 14, 35, 49)
  group by patient_id, drug_id
), ordered as (
  select patient_id, drug_id,
         row_number() over (partition by patient_id order by first_fill, drug_id) as line_no
  from firsts
)
select a.drug_id as first_line, b.drug_id as second_line, count(*) as patients
from ordered a
left join ordered b on b.patient_id = a.patient_id and b.line_no = 2
where a.line_no = 1
group by a.drug_id, b.drug_id
order by first_line, second_line nulls last;
