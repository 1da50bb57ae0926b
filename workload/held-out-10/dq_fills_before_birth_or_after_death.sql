-- What share of fills falls before birth or over 60 days after death (the Data Quality Dashboard)?
-- weight: 1
SELECT num_violated_rows, CASE WHEN denominator.num_rows = 0 THEN 0 ELSE 1.0 * num_violated_rows / denominator.num_rows END AS pct_violated_rows, denominator.num_rows AS num_denominator_rows
FROM (SELECT COUNT(*) AS num_violated_rows FROM (
        SELECT cdmTable.* FROM medications cdmTable JOIN patients p ON cdmTable.patient_id = p.patient_id
        WHERE EXTRACT(YEAR FROM cdmTable.start_date) < p.birth_year OR cdmTable.start_date > p.death_date + 60 * INTERVAL '1 day') violated_rows) violated_row_count,
     (SELECT COUNT(*) AS num_rows FROM medications cdmTable) denominator;
