-- How many people admitted in 2025 already had three or more chronic conditions?
-- weight: 10
select count(distinct patient_id) as n from (select a.patient_id, a.encounter_id from encounters a inner join encounters h on a.patient_id = h.patient_id and h.admit_date < a.admit_date
  where a.enc_type = 'IP' and a.admit_date >= '2025-01-01' and h.dx_group in (98, 309, 304, 196, 407, 515, 412, 78) group by a.patient_id, a.encounter_id having count(distinct h.dx_group) >= 3) t;
