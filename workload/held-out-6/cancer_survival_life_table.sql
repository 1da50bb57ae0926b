-- How many patients are at risk, die and are censored in each year after a first cancer diagnosis (groups 40 to 47)?
-- weight: 1
WITH dx AS (
    SELECT patient_id, MIN(admit_date) AS dx_date
    FROM encounters WHERE dx_group BETWEEN 40 AND 47 GROUP BY patient_id
), followed AS (
    SELECT dx.patient_id,
           CASE WHEN MIN(p.death_date) IS NULL THEN 0 ELSE 1 END AS died,
           COALESCE(MIN(p.death_date), DATE '2026-12-31') - dx.dx_date AS days_followed
    FROM dx JOIN patients p ON p.patient_id = dx.patient_id
    GROUP BY dx.patient_id, dx.dx_date
), yearly AS (
    SELECT CAST(FLOOR(days_followed / 365.25) AS INTEGER) AS follow_up_year,
           COUNT(*) AS leaving, SUM(died) AS deaths
    FROM followed WHERE days_followed >= 0 GROUP BY 1
)
SELECT follow_up_year, SUM(leaving) OVER (ORDER BY follow_up_year DESC) AS at_risk,
       deaths, leaving - deaths AS censored
FROM yearly
ORDER BY follow_up_year;
