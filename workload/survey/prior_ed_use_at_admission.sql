-- How many emergency visits did people have in the six months before a 2025 admission?
-- weight: 3
select least(n_ed, 4) as prior_ed, count(*) as admissions, avg(length_of_stay) as mean_los
from (select a.patient_id, a.encounter_id, a.length_of_stay, count(b.encounter_id) as n_ed from encounters a
      left join encounters b on a.patient_id = b.patient_id and b.enc_type = 'ED' and b.admit_date between a.admit_date - 180 and a.admit_date - 1
      where a.enc_type = 'IP' and extract(year from a.admit_date) = 2025 group by a.patient_id, a.encounter_id, a.length_of_stay) t group by 1 order by 1;
