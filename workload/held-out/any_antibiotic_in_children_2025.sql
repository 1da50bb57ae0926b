-- How many children filled an antibiotic in 2025, and how many fills were there?
-- weight: 12
select count(distinct patient_id) as children, count(*) as fills, sum(days_supply) as days from medications
where drug_id in (1031, 2268, 263, 1500, 348, 1585) and date_part('year', start_date) = 2025 and patient_id in (select patient_id from patients group by patient_id having min(birth_year) >= 2008);
