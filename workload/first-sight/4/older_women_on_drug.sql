-- How many women born before 1960 have ever filled drug 861 or 2098?
select count(distinct p.patient_id) as n
from patients p
join medications m on m.patient_id = p.patient_id
where p.sex = 'F' and p.birth_year < 1960 and m.drug_id in (861, 2098);
