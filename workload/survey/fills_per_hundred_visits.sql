-- How many fills does each hospital report per hundred visits and per registration?
-- weight: 3
select a.hospital_id, a.n as regs, b.n as visits, c.n as fills, round(100.0 * c.n / b.n, 1) as per_100_visits
from (select hospital_id, count(*) as n from patients group by hospital_id) a, (select hospital_id, count(*) as n from encounters group by hospital_id) b, (select hospital_id, count(*) as n from medications group by hospital_id) c
where a.hospital_id = b.hospital_id and b.hospital_id = c.hospital_id order by 1;
