-- Which values fill the slicers for sex and race (Power BI)?
-- weight: 2
select "rows"."sex" as "sex", "rows"."race" as "race", count(1) as "a0"
from (select "_"."sex", "_"."race" from "patients" "_" where "_"."hospital_id" in (1, 2, 3)) "rows" group by "sex", "race" order by "sex", "race" limit 1001;
