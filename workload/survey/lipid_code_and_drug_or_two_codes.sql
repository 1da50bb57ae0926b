-- How many people have two lipid codes, or one code and a statin?
-- weight: 13
select count(*) as n from
 (select patient_id, count(*) as ndx from encounters where dx_group = 520 group by patient_id) d
 left join (select patient_id, count(*) as nrx from medications where drug_id in (1714, 2951) group by patient_id) r on d.patient_id = r.patient_id
where ndx >= 2 or (ndx = 1 and coalesce(nrx, 0) >= 1);
