-- How do visits and charges differ by the number of hospitals a patient used since 2024?
-- weight: 1
SELECT n_sites, COUNT(*) AS patients, ROUND(AVG(visits), 2) AS mean_visits, ROUND(AVG(charges), 0) AS mean_charges
FROM (SELECT patient_id, COUNT(DISTINCT hospital_id) AS n_sites, COUNT(*) AS visits, SUM(charge) AS charges
      FROM encounters WHERE admit_date >= DATE '2024-01-01' GROUP BY patient_id) x GROUP BY n_sites ORDER BY n_sites;
