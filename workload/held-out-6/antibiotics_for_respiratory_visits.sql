-- What share of each site's outpatient visits for upper respiratory infection (group 13) led to an antibiotic?
-- weight: 1
select e.hospital_id, count(distinct e.encounter_id) as visits,
       count(distinct m.encounter_id) as with_antibiotic,
       round(100.0 * count(distinct m.encounter_id) / count(distinct e.encounter_id), 1) as pct
from encounters e
left join medications m on m.encounter_id = e.encounter_id and m.drug_id in (4, 5, 91)
where e.dx_group = 13 and e.enc_type in ('AV', 'TH') and e.admit_date >= date '2021-01-01'
group by e.hospital_id
order by e.hospital_id;
