-- How many people filled an anticoagulant with no fibrillation or stroke code on or before that
-- day?
-- weight: 11
select count(distinct m.patient_id) as n from medications m left join encounters e on m.patient_id = e.patient_id and e.dx_group in (515, 510) and e.admit_date <= m.start_date
where m.drug_id in (1799, 3036) and e.admit_date is null;
