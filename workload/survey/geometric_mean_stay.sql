-- What is the geometric mean stay for the main cardiac diagnoses?
-- weight: 3
select dx_group, count(*) as n, round(cast(exp(avg(ln(length_of_stay))) as numeric), 2) as gmlos from encounters
where enc_type = 'IP' and length_of_stay > 0 and dx_group in (299, 304, 515) group by dx_group order by dx_group;
