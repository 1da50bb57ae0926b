-- How many women had hypertension in the 280 days before a delivery visit?
-- weight: 10
select count(distinct d.patient_id) as n_women
from encounters d, encounters h, patients p
where d.patient_id = h.patient_id and d.patient_id = p.patient_id and p.sex = 'F'
  and d.dx_group = 289 and h.dx_group = 98 and h.admit_date between d.admit_date - 280 and d.admit_date - 1;
