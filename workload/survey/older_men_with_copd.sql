-- How many men over 65 have COPD?
-- weight: 17
select count(distinct a.patient_id) as n from (select patient_id from patients where upper(sex) = 'M' and birth_year < 1960) a inner join (select patient_id from encounters where dx_group in (196, 197)) b on a.patient_id = b.patient_id;
