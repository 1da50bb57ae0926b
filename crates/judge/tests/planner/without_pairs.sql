-- Each joins many rows to many, and asks only for sums.
SELECT m.drug_id, SUM(100 / e.dx_group) FROM medications m JOIN encounters e USING (hospital_id) GROUP BY 1;

SELECT e.enc_type, COUNT(*), SUM(m.days_supply), MIN(e.charge) FROM medications m LEFT JOIN encounters e USING (hospital_id) GROUP BY 1;

SELECT e.enc_type, COUNT(*), COUNT(e.charge), MAX(m.start_date), SUM(m.days_supply)
FROM medications m LEFT JOIN encounters e ON e.hospital_id = m.hospital_id AND e.admit_date > m.start_date GROUP BY 1;

SELECT DISTINCT e.enc_type FROM medications m LEFT JOIN encounters e ON e.hospital_id = m.hospital_id AND e.dx_group > m.drug_id;
