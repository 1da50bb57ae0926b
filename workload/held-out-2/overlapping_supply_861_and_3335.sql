-- Patients with overlapping supplies of drugs 861 and 3335, and those whose overlap reached 14 days.
-- weight: 3
SELECT COUNT(*) AS any_overlap, COUNT(*) FILTER (WHERE longest >= 14) AS two_weeks_or_more
FROM (SELECT a.patient_id,
             MAX(LEAST(a.start_date + a.days_supply, b.start_date + b.days_supply) - GREATEST(a.start_date, b.start_date)) AS longest
      FROM medications a JOIN medications b ON b.patient_id = a.patient_id
      WHERE a.drug_id = 861 AND b.drug_id = 3335
        AND a.start_date < b.start_date + b.days_supply AND b.start_date < a.start_date + a.days_supply
      GROUP BY a.patient_id) o;
