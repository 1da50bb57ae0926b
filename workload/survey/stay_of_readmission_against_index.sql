-- Is a readmission longer and dearer than the stay before it?
-- weight: 3
select count(*) as pairs, avg(b.length_of_stay - a.length_of_stay) as extra_days, avg(b.charge - a.charge) as extra_charge from encounters a inner join encounters b on a.patient_id = b.patient_id and a.dx_group = b.dx_group
where a.enc_type = 'IP' and b.enc_type = 'IP' and a.dx_group in (304, 196, 88) and b.admit_date - (a.admit_date + a.length_of_stay) between 1 and 30;
